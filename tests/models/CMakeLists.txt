# Each model must pass, and must fail with each of the switches that take a rule out of it.
function(fabric_model name)
  set(check ${PROJECT_SOURCE_DIR}/models/check)
  set(model ${PROJECT_SOURCE_DIR}/models/${name}.pml)
  add_test(NAME models.${name} COMMAND ${check} ${model})
  foreach(switch ${ARGN})
    add_test(NAME models.${name}.fails_with_${switch} COMMAND ${check} --fails ${model} -D${switch})
  endforeach()
endfunction()

if(NOT FABRIC_SANITIZE)
  fabric_model(startup TRUST_DISK ANY_MAJORITY OLD_WITNESS)
  fabric_model(salvo LEADER_PUSHES ALWAYS_TIMELY FIRST_WINS SHORT_LEAD)
endif()
