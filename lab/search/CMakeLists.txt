fabric_library(search fabric_drill)
