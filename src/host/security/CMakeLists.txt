fabric_library(security fabric_plant Boost::headers OpenSSL::SSL fmt::fmt spdlog::spdlog Threads::Threads)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(LIBIPSEC_MB IPSec_MB REQUIRED)
  target_link_libraries(fabric_security PRIVATE ${LIBIPSEC_MB})
endif()
set_source_files_properties(gcm.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # that library's header has many macros
