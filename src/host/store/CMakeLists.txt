find_package(SQLite3 REQUIRED)
fabric_library(store fabric_as_run fabric_log SQLite::SQLite3 Boost::headers fmt::fmt spdlog::spdlog)
