// Nothing from outside gets through an encrypted link or draws an answer, and a host that has the secret
// cannot end the hub with a bad handshake.
#include <cassert>

#include "host/security/derive.h"
#include "host/security/tunnel.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  using namespace fabric::security;
  const TrueTime now{1s};
  static Tunnel caller(1, true, "secret");
  static Tunnel hub(1, false, "secret");
  for (std::string flight = caller.has_keys() ? "" : caller.poll(now); !flight.empty();)
    flight = caller.on_handshake(now, as_bytes(hub.on_handshake(now, as_bytes(flight))));
  assert(caller.has_keys());
  if (size < 2) return 0;

  std::vector<std::uint8_t> batch(data + 1, data + size);
  assert(hub.on_handshake(now, batch).empty());
  assert(hub.open(now, data[0] % 3, batch, data[0]).bytes.empty());
  DtlsHandshake(false, "secret").step({data, size});

  std::string back;
  caller.close(0, {{data, size}, data[0]}, true, [&](Datagrams closed) {
    batch.assign(closed.bytes.begin(), closed.bytes.end());
    back += as_text(hub.open(now, 0, batch, closed.segment).bytes);
  });
  assert(back == as_text({data, size}));
  return 0;
}
