find_library(LIBCSV csv REQUIRED)
fabric_library(sheet fabric_api ${LIBCSV})
