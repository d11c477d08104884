// The form in which a witness on one host hands its evidence to the judge.
#pragma once

#include <boost/json/fwd.hpp>

#include "lab/judge/evidence.h"

namespace fabric::lab {

boost::json::value save_exchange(const Exchange& exchange);
Exchange load_exchange(const Plant& plant, const boost::json::value& record);

}  // namespace fabric::lab
