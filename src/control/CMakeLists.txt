fabric_library(control fabric_media fabric_clock OpenSSL::Crypto Boost::headers)
target_compile_definitions(fabric_control PRIVATE FABRIC_VERSION="${PROJECT_VERSION}")
