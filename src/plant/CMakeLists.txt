find_package(tomlplusplus REQUIRED)
find_library(UTF8PROC libutf8proc.a REQUIRED)
<<<<<<< HEAD
fabric_library(plant fabric_io fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE Boost::url tomlplusplus::tomlplusplus ${UTF8PROC})
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
fabric_library(plant fabric_io fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE tomlplusplus::tomlplusplus ${UTF8PROC})
=======
fabric_library(plant fabric_wire fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE tomlplusplus::tomlplusplus ${UTF8PROC})
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)

# Abseil reads time zones. Its archives, since its shared form would load libstdc++ into every process.
foreach(part time time_zone civil_time strings strings_internal int128 base raw_logging_internal throw_delegate)
  find_library(ABSL_${part} libabsl_${part}.a REQUIRED)
  target_link_libraries(fabric_plant PRIVATE ${ABSL_${part}})
endforeach()
