fabric_library(runtime fabric_plant fabric_faults fabric_oscillator fabric_security fabric_wire Boost::headers fmt::fmt spdlog::spdlog Threads::Threads)
