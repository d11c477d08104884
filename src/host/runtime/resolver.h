// The address that a hub's name stands for. A look-up may take seconds, so it has a thread of its own.
#pragma once

#include <memory>
#include <optional>

#include "host/runtime/address.h"

namespace fabric::runtime {

class Resolver {
 public:
  explicit Resolver(std::string dial);  // as Link::dial. It begins a look-up

  const std::string& dial() const { return dial_; }
  void look_again();  // unless it is looking

  // The last that was found, since a line that is down may take the name server with it.
  std::optional<Address> address() const;
  std::string failure() const;  // of the last look-up, if it failed

 private:
  struct Findings;

  std::string dial_;
  std::shared_ptr<Findings> findings_;
};

}  // namespace fabric::runtime
