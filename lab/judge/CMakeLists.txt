fabric_library(judge fabric_media Boost::json Boost::url spdlog::spdlog Threads::Threads)
