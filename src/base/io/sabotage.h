// Takes out one named defence, or plants one named bug, to show that the drills notice:
//
//   if (!SABOTAGED("confirm_steps") && !confirmed) return Agreement::unconfirmed;
//
// It is the constant false everywhere but in `fabric-lab-sabotaged`, for which the .cpp files that include
// this header are compiled a second time. There, the environment's FABRIC_SABOTAGE gives the name.
// Include it from .cpp files only.
#pragma once

#ifdef FABRIC_SABOTAGE_BUILD

#include <cstdlib>
#include <string_view>

#define SABOTAGED(name)                                               \
  ([] {                                                               \
    static const char* const chosen = std::getenv("FABRIC_SABOTAGE"); \
    return chosen != nullptr && std::string_view{chosen} == (name);   \
  }())

#else

#define SABOTAGED(name) false

#endif
