<<<<<<< HEAD
fabric_library(api fabric_agent fabric_diagnosis fabric_edge fabric_http fabric_registry fabric_security)
||||||| parent of a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
fabric_library(api fabric_agent fabric_diagnosis fabric_edge fabric_http fabric_registry)
=======
fabric_library(api fabric_agent fabric_diagnosis fabric_edge fabric_http fabric_routing)
>>>>>>> a124d363 (Keep the unreleased work on panels, gateways, codecs and arming)
