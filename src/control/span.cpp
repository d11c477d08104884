#include "control/span.h"

#include "control/codec.h"

namespace fabric {

bool is_near_for_regions(const pb::Span& span, PlantTime cut, PlantTime cancelled) {
  constexpr Nanos kSecondTry = 50ms;
  return std::max(cancelled, decode_time(span.decided())) + 2 * Nanos{span.lead()} + kSecondTry > cut;
}

bool stops_other_parts(const SalvoResult& part, bool cancelled_whole) {
  if (cancelled_whole || !part.span->refusal().empty()) return true;
  if (!part.require_all) return false;
  return part.outcome == Outcome::rejected ||
         (std::ranges::any_of(part.routes, is_called_off, &RouteResult::state) &&
          std::ranges::none_of(part.routes, stands, &RouteResult::state));
}

}  // namespace fabric
