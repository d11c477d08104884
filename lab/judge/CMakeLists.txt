fabric_library(judge fabric_media fabric_plant Boost::json Boost::url spdlog::spdlog Threads::Threads)
