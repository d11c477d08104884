// What the console's endpoints are given of the process that serves them.
#pragma once

#include <filesystem>

#include "base/io/io.h"
#include "plant/plant.h"
#include "web/api/router.h"
#include "web/http/client.h"

namespace fabric {
class Registry;
class Station;
}  // namespace fabric

namespace fabric::console {

// All that it refers to must outlive the handlers.
struct Site {
  const Plant& plant;
  ProcessId self;
  Io& io;
  const Station& station;
  Registry* registry;  // only in a replica
  boost::asio::io_context& context;
  std::filesystem::path dir;
  std::function<std::string(ProcessId)> url_of;
  http::Access access;  // to the other processes
};

// Reads an argument that lists at most `most` ids below `limit`, separated by commas. Throws BadRequest.
std::vector<std::uint32_t> read_ids(const api::Call& call, std::string_view name, std::size_t limit,
                                    std::size_t most);

inline std::uint32_t read_id(const api::Call& call, std::string_view name, std::size_t limit) {
  return read_ids(call, name, limit, 1).front();
}

}  // namespace fabric::console
