#include "registry/as_run/rests.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {

Spans with_rests(Spans covered, const Spans& rests) {
  for (const Span& gap : Spans(Span(0, kForever)) - covered) {
    // A replica that had no say in it may have watched a little of each end.
    const auto rest = rests.find(gap.lower());
    if (rest != rests.end() && boost::icl::contains(*rest, gap) &&
        Nanos{(gap.lower() - rest->lower()) + (rest->upper() - gap.upper())} <= 2 * kSettledAfter)
      covered += gap;
  }
  return covered;
}

}  // namespace fabric::as_run
