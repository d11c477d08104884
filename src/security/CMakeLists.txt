fabric_library(security fabric_io Boost::headers OpenSSL::SSL fmt::fmt Threads::Threads)
