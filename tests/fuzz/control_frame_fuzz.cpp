// Whatever is read as frames must be written back as the same bytes.
#include <cassert>

#include "host/runtime/control_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric::runtime;
  const std::string_view stream(reinterpret_cast<const char*>(data), size);
  std::string again;
  for (auto frame = first_frame(stream); frame && frame->whole();
       frame = first_frame(stream.substr(again.size()))) {
    append_frame(again, frame->sent, frame->message);
  }
  assert(stream.starts_with(again));
  return 0;
}
