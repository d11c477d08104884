fabric_library(runtime fabric_io fabric_faults fabric_oscillator Boost::headers fmt::fmt spdlog::spdlog Threads::Threads)
