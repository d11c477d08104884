set(check ${PROJECT_SOURCE_DIR}/models/check)

# The model must pass.
function(fabric_model name)
  add_test(NAME models.${name} COMMAND ${check} ${PROJECT_SOURCE_DIR}/models/${name}.pml)
endfunction()

# Each of these switches takes a rule out of it, and must break the assertion that holds this text.
function(model_breaks name assertion)
  foreach(switch ${ARGN})
    add_test(NAME models.${name}.fails_with_${switch}
             COMMAND ${check} --fails ${assertion} ${PROJECT_SOURCE_DIR}/models/${name}.pml -D${switch})
  endforeach()
endfunction()

if(NOT FABRIC_SANITIZE)
  foreach(name startup seats salvo hints replace cancel lock take)
    fabric_model(${name})
  endforeach()
  model_breaks(startup committed TRUST_DISK OLD_WITNESS ONE_DISK)
  model_breaks(startup .term<disk ANY_MAJORITY)
  model_breaks(seats committed NO_JOINT EARLY_END TRUST_DISK)
  model_breaks(seats %4 FINISHES)
  model_breaks(salvo ==cut_on LEADER_PUSHES ALWAYS_TIMELY FIRST_WINS SHORT_LEAD)
  model_breaks(hints warm==cold TRUST_HINTS WORD_FIRST SLOW_WORD)
  model_breaks(replace on_record&&cancelled SETTLE_ALONE IGNORE_PROPOSALS)
  model_breaks(cancel record TRUST_TIMING ANY_REPORT FORGET_RESTART)
  model_breaks(lock out_on_frame UNLOCK_RELEASES_ALL SKIP_IS_FINAL TRUST_THE_BASE)
  model_breaks(take ||stood RENAME_BEHIND_STOP NEAR_DOES_NOTHING)
  model_breaks(take ||aired RESTART_SAYS_CUT TRUST_SILENCE)
endif()
get_directory_property(models TESTS)
set_property(TEST ${models} PROPERTY LABELS simulated)
