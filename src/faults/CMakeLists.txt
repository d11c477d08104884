fabric_library(faults fabric_io fabric_oscillator Boost::json fmt::fmt)
