fabric_library(faults fabric_plant fabric_oscillator Boost::json fmt::fmt)
