fabric_library(media fabric_io)
