fabric_library(panels fabric_routing Boost::headers Threads::Threads spdlog::spdlog)
