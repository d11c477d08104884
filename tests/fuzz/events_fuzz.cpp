// Another region's event stream is cut into the same events however its bytes come.
#include "web/regions/events.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const std::string_view bytes(reinterpret_cast<const char*>(data) + 1, size - 1);
  const auto split_by = [&](std::size_t step) {
    std::vector<std::pair<std::string, std::string>> events;
    fabric::regions::EventSplitter splitter;
    for (std::size_t at = 0; at < bytes.size(); at += step)
      splitter.add(bytes.substr(at, step), [&](auto name, auto text) { events.emplace_back(name, text); });
    return events;
  };
  if (split_by(size) != split_by(data[0] % 7 + 1)) std::abort();
  return 0;
}
