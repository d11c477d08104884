#include "web/http/fair_share.h"

#include <algorithm>
#include <map>

namespace fabric::http {

std::optional<Holder> who_gives_way(std::span<const Holder> holders, const Holder& newcomer) {
  const bool viewers_have_most = 2 * std::ranges::count(holders, true, &Holder::viewer) > std::ssize(holders);
  const bool among_viewers = newcomer.viewer || viewers_have_most;
  std::map<std::string_view, std::size_t> held;
  for (const Holder& holder : holders) {
    if (holder.viewer == among_viewers) ++held[holder.address];
  }
  const auto most = std::ranges::max_element(held, {}, [](const auto& each) { return each.second; });
  if (most == held.end()) return std::nullopt;
  if (newcomer.viewer == among_viewers && most->second < held[newcomer.address] + 2) return std::nullopt;
  return Holder{std::string(most->first), among_viewers};
}

}  // namespace fabric::http
