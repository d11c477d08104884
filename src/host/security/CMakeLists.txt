fabric_library(security fabric_plant Boost::headers OpenSSL::SSL fmt::fmt spdlog::spdlog Threads::Threads)
