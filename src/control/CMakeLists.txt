fabric_library(control fabric_media fabric_clock OpenSSL::Crypto Boost::headers)
