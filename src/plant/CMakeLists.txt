find_package(tomlplusplus REQUIRED)
find_library(UTF8PROC libutf8proc.a REQUIRED)
fabric_library(plant fabric_wire fmt::fmt Boost::headers)
target_link_libraries(fabric_plant PRIVATE Boost::url tomlplusplus::tomlplusplus ${UTF8PROC})

# Abseil reads time zones. Its archives, since its shared form would load libstdc++ into every process.
foreach(part time time_zone civil_time strings strings_internal int128 base raw_logging_internal throw_delegate)
  find_library(ABSL_${part} libabsl_${part}.a REQUIRED)
  target_link_libraries(fabric_plant PRIVATE ${ABSL_${part}})
endforeach()
