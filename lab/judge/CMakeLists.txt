fabric_library(judge fabric_media Boost::json Threads::Threads)
