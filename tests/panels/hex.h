#pragma once

#include <boost/algorithm/hex.hpp>
#include <string>

namespace fabric::test {

inline std::string unhex(std::string digits) {
  std::erase(digits, ' ');
  return boost::algorithm::unhex(digits);
}

}  // namespace fabric::test
