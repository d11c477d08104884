set(here ${CMAKE_CURRENT_SOURCE_DIR})
set(must_fail ${here}/must_fail.sh)
set(every_event --plant ${PROJECT_SOURCE_DIR}/drills/plants/small.toml --events ${here}/every-event.jsonl)

# The drills here, and the seeds that the search once found.
file(GLOB drills CONFIGURE_DEPENDS *.toml found/*.toml)
foreach(drill ${drills})
  cmake_path(GET drill STEM name)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${drill} --simulate)
endforeach()

# Each drill of the folder must fail, with the violation that it names in a comment.
function(failing_drills folder kind)
  file(GLOB drills CONFIGURE_DEPENDS ${folder}/*.toml)
  foreach(drill ${drills})
    cmake_path(GET drill STEM name)
    file(STRINGS ${drill} expected REGEX "^# Expected: ")
    string(REPLACE "# Expected: " "" expected ${expected})
    add_test(NAME drills.${kind}.${name} COMMAND ${must_fail} "${expected}" $<TARGET_FILE:fabric-lab> drill ${drill} --simulate)
  endforeach()
endfunction()
failing_drills(known KnownIssue)  # bugs that are still open
failing_drills(limits Limit)      # plants that break an assumption of docs/guarantees.md

# Simulations run over ten times slower under sanitizers, so there CI leaves out all but the short ones.
function(label_drills)
  get_directory_property(long TESTS)
  set(simulated ${long})
  list(FILTER simulated EXCLUDE REGEX "^drills\\.real")
  list(FILTER long EXCLUDE REGEX "^drills\\.(seed-.*|traffic|every-event|real|real-big-pictures|salvo-order|leader-handover-boundary-step)$")
  set_tests_properties(${long} PROPERTIES LABELS long)
  set_property(TEST ${simulated} APPEND PROPERTY LABELS simulated)
  # For scripts/quick: one drill for each promise.
  set_property(TEST drills.old-disk drills.salvo-order drills.leader-handover-boundary-step drills.cut-off drills.router-loss
               APPEND PROPERTY LABELS promise)
  if(NOT TARGET fabric-lab-sabotaged)
    foreach(test ${long})
      get_test_property(${test} ENVIRONMENT environment)
      if(environment MATCHES FABRIC_SABOTAGE)
        set_tests_properties(${test} PROPERTIES DISABLED ON)
      endif()
    endforeach()
  endif()
endfunction()
cmake_language(DEFER CALL label_drills)
cmake_language(DEFER CALL give_lanes)

add_test(NAME drills.every-event COMMAND fabric-lab drill ${every_event} --simulate)
add_test(NAME drills.search COMMAND fabric-lab search --seeds 40 --jobs 1)
add_test(NAME drills.search-first-cues COMMAND fabric-lab search --first 500000000 --seeds 38 --jobs 1 --theme running-order saved readings)
add_test(NAME drills.search-cues COMMAND fabric-lab search --first 500000633 --seeds 45 --jobs 1 --theme running-order saved readings)
add_test(NAME drills.search-log COMMAND fabric-lab search --first 500000000 --seeds 30 --jobs 1 --theme slow-commit lagging full-links)
add_test(NAME drills.search-editions COMMAND fabric-lab search --first 1000000000 --seeds 24 --jobs 1 --theme missed-apply recovery absent-and-lossy)
add_test(NAME drills.search-kept-editions COMMAND fabric-lab search --first 2000000000 --seeds 12 --jobs 1 --theme kept-editions)
add_test(NAME drills.search-upkeep COMMAND fabric-lab search --first 100000000000 --seeds 30 --jobs 1 --theme rolling-restart full-disks removal)
add_test(NAME drills.search-disks COMMAND fabric-lab search --first 900000000000 --seeds 24 --jobs 1 --theme bad-disks power-cuts full-restore)
add_test(NAME drills.search-long-history COMMAND fabric-lab search --first 900000000000 --seeds 2 --jobs 1 --theme long-history)
add_test(NAME drills.search-weather COMMAND fabric-lab search --first 2010000000000 --seeds 30 --jobs 1 --theme host-stalls burst-loss narrow-link)
add_test(NAME drills.search-offsets COMMAND fabric-lab search --first 2020000000000 --seeds 30 --jobs 1 --theme offset-changes)
add_test(NAME drills.search-locked-recovery COMMAND fabric-lab search --first 2030000000000 --seeds 8 --jobs 1 --theme locked-recovery)
add_test(NAME drills.search-features-in-recovery COMMAND fabric-lab search --first 2040000000000 --seeds 16 --jobs 1 --theme recovery)
add_test(NAME drills.search-twins COMMAND fabric-lab search --first 2480000000000 --seeds 34 --jobs 1)
add_test(NAME drills.search-twins-more COMMAND fabric-lab search --first 2480000000035 --seeds 39 --jobs 1)
add_test(NAME drills.twins COMMAND fabric-lab drill twins --simulate)
add_test(NAME drills.search-picks COMMAND fabric-lab search --first 3000000000000 --seeds 60 --jobs 1)
add_test(NAME drills.search-regions COMMAND fabric-lab search --first 9000000000000 --seeds 8 --jobs 1)
add_test(NAME drills.search-features COMMAND fabric-lab search --first 2070000000000 --seeds 60 --jobs 1)

# The link offset that is advised must play clean on drawn links.
set(advised ${python} ${PROJECT_SOURCE_DIR}/bench/link_offsets.py --lab $<TARGET_FILE:fabric-lab> --only-advised)
add_test(NAME drills.advised-offsets COMMAND ${advised} --seeds 6 --seconds 120)
add_test(NAME drills.KnownIssue.advised-offset COMMAND ${must_fail} "which lost [1-9]" ${advised} --first 211 --seeds 1)

# Takes on rough networks, cut short to 30 big salvos.
foreach(name lossy-long-link lossy-planes slow-spells stalling-nodes)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${name} --simulate --seconds 24)
endforeach()
add_test(NAME drills.KnownIssue.slow-room
         COMMAND ${must_fail} "limit[^\n]*take_ms.salvo.failed" $<TARGET_FILE:fabric-lab> drill slow-room --simulate --seconds 24)
foreach(seed RANGE 1 10)
  add_test(NAME drills.slow-room-${seed} COMMAND fabric-lab drill ${here}/any-seed/slow-room.toml --seed ${seed} --simulate)
endforeach()
add_test(NAME drills.KnownIssue.slow-venues
         COMMAND ${must_fail} "limit[^\n]*take_ms.salvo" $<TARGET_FILE:fabric-lab> drill slow-venues --simulate --seconds 24)

add_test(NAME drills.saturated-host COMMAND ${here}/most_seeds.sh "limit.*clean_share: is 9.9[89]" $<TARGET_FILE:fabric-lab>
         drill ${here}/any-seed/saturated-host.toml --simulate)
add_test(NAME drills.KnownIssue.saturated-host
         COMMAND ${must_fail} "limit[^\n]*clean_share" $<TARGET_FILE:fabric-lab> drill ${here}/any-seed/saturated-host.toml --seed 9 --simulate)
add_test(NAME drills.KnownIssue.salvo-past-the-cpus
         COMMAND ${must_fail} "limit[^\n]*clean_share" $<TARGET_FILE:fabric-lab> drill ${here}/salvo-past-the-cpus.toml --seed 3 --simulate)

# On drawn plants no frame or take may fail. How fast the takes are is for `drawn-day` to say.
foreach(seed RANGE 1 6)
  add_test(NAME drills.drawn-${seed} COMMAND fabric-lab drill ${here}/drawn/small.toml --seed ${seed} --simulate)
endforeach()

# These have long links of unstated delay.
foreach(seed 10000 10030)
  add_test(NAME drills.drawn-${seed} COMMAND fabric-lab drill ${here}/drawn/small.toml --seed ${seed} --simulate)
  add_test(NAME drills.drawn-breakaways-${seed} COMMAND fabric-lab drill ${here}/drawn/breakaways.toml --seed ${seed} --simulate)
endforeach()

foreach(seed 3 5)
  add_test(NAME drills.leader-lost-under-a-big-salvo-${seed} COMMAND fabric-lab drill ${here}/leader-lost-under-a-big-salvo.toml --seed ${seed} --simulate)
endforeach()

foreach(seed 887 890)
  add_test(NAME drills.site-steps-${seed} COMMAND fabric-lab drill ${here}/drawn/site-steps.toml --seed ${seed} --simulate)
endforeach()

foreach(seed 1 2115)
  add_test(NAME drills.drawn-faults-${seed} COMMAND fabric-lab drill drawn-faults --seed ${seed} --simulate)
endforeach()

# The search must find each of these planted bugs, by the violation that it is known to cause.
set(bugs fire-late rename-goes-last trust-disk unconfirmed-status lone-push clock-skips-confirmation)
set(kinds unnamed_cut undid_later outcome_changed live_without_quorum split_salvo misaligned)
foreach(bug kind IN ZIP_LISTS bugs kinds)
  add_test(NAME drills.search.${bug} COMMAND ${here}/finds_bug.sh ${PROJECT_BINARY_DIR}/fabric-lab-sabotaged ${bug} ${kind})
  set_tests_properties(drills.search.${bug} PROPERTIES ENVIRONMENT FABRIC_SABOTAGED=1)
endforeach()

# Without the defence, the drill must see that violation.
function(sabotaged name defence violation)
  add_test(NAME drills.${name} COMMAND ${must_fail} ${violation} ${PROJECT_BINARY_DIR}/fabric-lab-sabotaged drill ${ARGN} --simulate)
  set_tests_properties(drills.${name} PROPERTIES ENVIRONMENT FABRIC_SABOTAGE=${defence})
endfunction()
sabotaged(kernel-stamps-believed kernel-stamps-believed "P3 misaligned" ${here}/kernel-steps-in-a-gap.toml)
sabotaged(audio-is-taken-late audio-is-taken-late "P3 misaligned[^\n]*one steady clock" --plant ${PROJECT_SOURCE_DIR}/plants/demo.toml --seconds 1)
sabotaged(live-goes-first live-goes-first "limit|muted" ${here}/cold-takes-on-a-narrow-line.toml)
sabotaged(silent-takeover silent-takeover "P1 lost_change" ${here}/taken-over.toml)
sabotaged(never-sheds never-sheds "P3 muted" ${here}/shed-in-order.toml)
sabotaged(losses-told-at-once losses-told-at-once "limit[^\n]*report_bytes" ${here}/losses-cost-little.toml)
sabotaged(strain-hurries strain-hurries "limit[^\n]*trunk_sends" ${here}/starved-machine-stays-small.toml)
sabotaged(unlock-releases-nothing unlock-releases-nothing "P2 not_released" ${here}/unlock-releases-a-cue.toml)

# On real processes, where only what must always hold is asserted. An inconclusive run shows as skipped.
add_test(NAME drills.real COMMAND ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/real/traffic.toml --events ${here}/real.jsonl --timing ignore)
add_test(NAME drills.real-loss COMMAND ${must_fail} "P6 lost_frames" ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/real/loss.toml --timing strict)
add_test(NAME drills.real-apply COMMAND ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/real/apply-after-restarts.toml --timing ignore)
add_test(NAME drills.real-big-pictures COMMAND ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/big-pictures.toml --timing ignore)
set_tests_properties(drills.real drills.real-apply drills.real-big-pictures PROPERTIES SKIP_RETURN_CODE 3)
add_test(NAME drills.real-hand-over COMMAND ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/hand-over-big-pictures.toml --timing ignore)
set_tests_properties(drills.real-hand-over PROPERTIES SKIP_RETURN_CODE 3)
# A wait for a CPU would make these inconclusive.
set_tests_properties(drills.real drills.real-apply drills.real-big-pictures drills.real-hand-over PROPERTIES PROCESSORS ${wide_cpus})
covers_glue(drills.real)
execute_process(COMMAND unshare --net test -w /dev/net/tun RESULT_VARIABLE no_tunnels ERROR_QUIET)
if(NOT no_tunnels)
  add_test(NAME drills.real-wan COMMAND ${own_cpus} $<TARGET_FILE:fabric-lab> drill ${here}/real/wan.toml --timing ignore)
  set_tests_properties(drills.real-wan PROPERTIES PROCESSORS ${wide_cpus} SKIP_RETURN_CODE 3)
endif()
add_test(NAME drills.real-limit COMMAND ${must_fail} "limit[^\n]*frames.total" ${own_network} $<TARGET_FILE:fabric-lab> drill ${here}/real/limit.toml)
add_test(NAME drills.real-verdicts COMMAND ${python} ${here}/verdicts.py)
set_tests_properties(drills.real-verdicts PROPERTIES ENVIRONMENT BUILD=${PROJECT_BINARY_DIR})

fabric_test(drill fabric_search)

# The clock drills, with the longest cut short, and each again without the defence that it tests.
function(clock_drill name seconds)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${name} --simulate --seconds ${seconds})
  foreach(defence ${ARGN})
    sabotaged(${name}.${defence} ${defence} "P3 misaligned|P6 lost_frames" ${name} --seconds ${seconds})
  endforeach()
endfunction()
clock_drill(leader-handover 120 clock-handover-jumps)
clock_drill(leader-handover-source-step 60 clock-skips-confirmation)
clock_drill(leader-handover-boundary-step 40 clock-follows-steps)
clock_drill(leader-handover-asymmetry 40 clock-ignores-path-change clock-ignores-bounds)
clock_drill(clock-queues 58)
sabotaged(queues-at-a-room.clock-follows-queues clock-follows-queues "P6 lost_frames" ${here}/queues-at-a-room.toml)
clock_drill(clock-steps 200)
clock_drill(clock-venues 32 clock-ignores-rifts)
clock_drill(host-clocks 60)
clock_drill(leader-handover-back 200)
clock_drill(leader-handover-root 45)
clock_drill(leader-handover-wrap 40)
clock_drill(leader-handover-holdover 940)

foreach(name cut-off salvo-order salvo-late hand-over three-hubs three-hubs-apart three-hubs-across
             three-hubs-across-mishaps)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${name} --simulate)
endforeach()
add_test(NAME drills.salvo-failover-worse COMMAND fabric-lab drill salvo-failover-worse --simulate)
add_test(NAME drills.salvo-failover COMMAND fabric-lab drill salvo-failover --simulate --seconds 20)

# Each must see the promise broken that its defence keeps.
function(bites name seconds defence violation)
  sabotaged(${name}.${defence} ${defence} ${violation} ${name} --seconds ${seconds})
endfunction()
bites(salvo-late 22 always-vouch "P2 split_salvo")
bites(cut-off 108 unconfirmed-status "P4 live_without_quorum")
bites(cut-off 108 trust-arrival-time "P4 false_live")
add_test(NAME drills.old-disk COMMAND fabric-lab drill old-disk --simulate)
bites(old-disk 44 trust-disk "P1 forgotten")

foreach(name microburst microburst-backfill router-loss narrow-uplink maintenance replant replace-replicas replace-replicas-worse)
  add_test(NAME drills.${name} COMMAND fabric-lab drill ${name} --simulate)
endforeach()
bites(microburst 6 playout-waits "P6 lost_frames")
bites(microburst-backfill 6 backfill-floods "P6 lost_frames|P3 muted")
bites(router-loss 84 no-repair "P6 lost_frames")
bites(salvo-failover 20 lone-push "P2 split_salvo")
bites(salvo-order 17 rename-goes-last "P2 undid_later")

add_test(NAME drills.fallback COMMAND fabric-lab drill fallback --simulate)
add_test(NAME drills.search-fallbacks COMMAND fabric-lab search --first 2100000000000 --seeds 30 --jobs 1)
sabotaged(never-falls-back never-falls-back "P3 no_fallback" fallback)
sabotaged(fallback-flaps fallback-flaps "P2 flapped" fallback)
sabotaged(fallback-stays fallback-stays "were fallback" fallback)
sabotaged(fallback-at-once fallback-at-once "P2 needless_fallback" fallback)
