// Starts gateways. They are a second program, so that no router or node pays for loading the codecs.
#pragma once

#include "app/launch/children.h"
#include "app/launch/process.h"
#include "app/launch/restarts.h"
#include "plant/gateways.h"

namespace fabric::launch {

[[noreturn]] void become_gateway(const PlantOptions& options, const std::string& name);

// Keeps the gateways of `up` in step with the plant's edition.
class Gateways {
 public:
  void follow(const Plant& plant, const std::string& host, Children& children);
  bool note(const Children::Ending& ending, bool restart);  // false if it was not a gateway
  void start_due(const std::filesystem::path& program, const PlantOptions& options, Children& children);

 private:
  struct Entry {
    GatewaySpec spec;
    bool due = true;
    Restarts restarts = {};
  };
  std::map<std::string, Entry> entries_;
};

}  // namespace fabric::launch
