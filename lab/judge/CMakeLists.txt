fabric_library(judge fabric_media fabric_clock Boost::json Boost::url spdlog::spdlog Threads::Threads)
