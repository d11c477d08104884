cmake_language(DEFER CALL give_lanes)
set(independent ${python} -m tests.independent)
add_test(NAME independent.Promises COMMAND ${independent} --fabric $<TARGET_FILE:fabric> --seconds 30
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
# It keeps 25 processes busy, so its lane is wide, and the label keeps it from the sanitizers.
set_tests_properties(independent.Promises PROPERTIES TIMEOUT 600 PROCESSORS ${wide_cpus} LABELS long)

foreach(trial SlowCommit LaggingReplica LongSchedule SavedSalvos AbsentBesideLossy FullLinks LatePlane Recovery
              Restore MissedApply Readings ThirdParty)
  add_test(NAME independent.${trial} COMMAND ${independent}.trials ${trial} --fabric $<TARGET_FILE:fabric>
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(independent.${trial} PROPERTIES TIMEOUT 600 LABELS long)
endforeach()
set_property(TEST independent.LongSchedule PROPERTY PROCESSORS ${wide_cpus})  # it keeps two busy on average

# Folders and backups that earlier releases wrote. Never write one again.
foreach(release 0.3.0 0.5.0 0.6.0 0.6.0-rules-4 0.7.0 0.8.0 0.3.0-cue 0.5.0-cue 0.6.0-cue 0.7.0-cue
                0.8.0-cue 0.8.0-eventful format-5 format-5-cue format-5-eventful format-5-users format-6
                format-6-cue format-6-eventful format-6-users format-6-show)
  add_test(NAME independent.UpgradeFrom${release}
           COMMAND ${independent}.upgrade tests/independent/stored/${release}.tar.xz --fabric $<TARGET_FILE:fabric>
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(independent.UpgradeFrom${release} PROPERTIES TIMEOUT 600 LABELS long)
endforeach()

# A saved record makes the forgeries the same on every machine.
add_test(NAME independent.Forgeries COMMAND ${independent} --record tests/independent/sample.json.gz --doctor
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME independent.Excuses COMMAND ${python} -m unittest tests.independent.history_test
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(independent.Forgeries independent.Excuses PROPERTIES PROCESSORS 1)
