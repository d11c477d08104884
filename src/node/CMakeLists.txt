fabric_library(node fabric_router fabric_media)
