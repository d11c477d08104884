#include "plant/sdp.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric;
  try {
    for (const SdpMedia& media : parse_sdp({reinterpret_cast<const char*>(data), size})) {
      const SdpStream stream{format_of(media, {}), media.address};
      write_sdp({}, {&stream, 1});
    }
  } catch (const SdpError&) {
  }
  return 0;
}
