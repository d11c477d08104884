find_package(benchmark REQUIRED)

add_executable(admission_bench admission_bench.cpp)
target_link_libraries(admission_bench PRIVATE fabric_admission benchmark::benchmark_main)
target_compile_definitions(admission_bench PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_executable(signal_bench signal_bench.cpp)
target_link_libraries(signal_bench PRIVATE fabric_signal fabric_judge benchmark::benchmark_main)

add_executable(content_bench content_bench.cpp)
target_link_libraries(content_bench PRIVATE fabric_node benchmark::benchmark_main)

add_executable(judge_bench judge_bench.cpp)
target_link_libraries(judge_bench PRIVATE fabric_judge fabric_workload)
target_compile_definitions(judge_bench PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_executable(api_bench api_bench.cpp)
target_link_libraries(api_bench PRIVATE fabric_api benchmark::benchmark_main)
target_compile_definitions(api_bench PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

add_executable(cipher_bench cipher_bench.cpp)
target_link_libraries(cipher_bench PRIVATE fabric_security benchmark::benchmark_main)

add_executable(clock_bench clock_bench.cpp)
target_link_libraries(clock_bench PRIVATE fabric_clock benchmark::benchmark_main)

add_executable(agent_bench agent_bench.cpp)
target_link_libraries(agent_bench PRIVATE fabric_roles fabric_sim benchmark::benchmark_main)

add_executable(history_bench history_bench.cpp)
target_link_libraries(history_bench PRIVATE fabric_roles fabric_sim)

add_executable(as_run_bench as_run_bench.cpp)
target_link_libraries(as_run_bench PRIVATE fabric_store fabric_as_run)

add_executable(nmos_bench nmos_bench.cpp)
target_link_libraries(nmos_bench PRIVATE fabric_nmos)

add_executable(paths_bench paths_bench.cpp)
target_link_libraries(paths_bench PRIVATE fabric_plant benchmark::benchmark_main)
target_compile_definitions(paths_bench PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

find_package(CLI11 REQUIRED)
foreach(program bare_across bare_router baseline_relay pacing_check record_weather rtp_load)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE fabric_runtime CLI11::CLI11)
endforeach()

add_executable(trunk_load trunk_load.cpp)
target_link_libraries(trunk_load PRIVATE fabric_runtime fabric_node CLI11::CLI11)

add_executable(surge_bench surge/main.cpp surge/replica.cpp surge/crowd.cpp surge/operators.cpp
  surge/stand_in.cpp surge/model.cpp)
target_link_libraries(surge_bench PRIVATE fabric_launch fabric_workload CLI11::CLI11)
target_compile_definitions(surge_bench PRIVATE FABRIC_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
