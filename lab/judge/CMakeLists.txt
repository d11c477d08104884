fabric_library(judge fabric_media Boost::json Boost::url Threads::Threads)
