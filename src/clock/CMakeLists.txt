fabric_library(clock fabric_plant Boost::headers Boost::json spdlog::spdlog)
