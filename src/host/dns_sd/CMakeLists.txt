fabric_library(dns_sd fabric_runtime ${CMAKE_DL_LIBS})

# Only its headers are needed here. The library is loaded when a plant first asks for DNS-SD.
find_path(AVAHI_HEADERS avahi-client/client.h)
if(AVAHI_HEADERS)
  target_compile_definitions(fabric_dns_sd PRIVATE FABRIC_AVAHI)
endif()
