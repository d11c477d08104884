fabric_library(signal fabric_media)
