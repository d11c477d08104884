// Each direction of each link, as the API and the metrics list it.
#pragma once

#include "plant/paths.h"

namespace fabric::api {

struct LinkRow {
  LinkId link = 0;  // two processes may share several
  std::string_view from;
  std::string_view to;
  Nanos delay{0};   // the plant file's, or what is measured if that is more
  Nanos jitter{0};  // likewise
  WayFigures figures;
};

std::vector<LinkRow> link_rows(const Plant& plant, const Measurements& measured);

}  // namespace fabric::api
