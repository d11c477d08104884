// IS-08's maps and activations as JSON. An input is any audio flow of the plant, under its sender's id. An
// output is an audio level of one of the node's destinations, under its receiver's id.
#pragma once

#include "web/nmos_node/output_map.h"
#include "web/nmos_node/staging.h"

namespace fabric::nmos_node {

// An activation is one of each receiver whose level it sets, so the log keeps it as it keeps IS-05's.
struct MapChange {
  struct Part {
    End* receiver = nullptr;
    FlowId routed = kNoFlow;  // with its channels
    pb::Connection connection;
  };

  Activation activation;
  std::vector<Part> parts;
  boost::json::object action;
};

// These throw BadRequest, and change nothing.
FlowId find_input(Mirror& mirror, const std::string& id, int status = 404);
End& find_output(Mirror& mirror, const std::string& id, int status = 404);
MapChange read_map_change(Mirror& mirror, const boost::json::value& body);

std::vector<const End*> outputs_of(Mirror& mirror);
boost::json::object active_map_json(Mirror& mirror, const std::vector<const End*>& outputs);
boost::json::object scheduled_maps_json(Mirror& mirror);  // by the ids of their salvos

}  // namespace fabric::nmos_node
