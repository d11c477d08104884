// The router's end of one connection in Blackmagic's Videohub protocol. Each message is a block of text: a
// heading, some lines, and an empty line. It has no levels, so sound and data follow the picture.
#pragma once

#include "panels/session.h"

namespace fabric::panels {

class VideohubSession final : public Session {
 public:
  VideohubSession(const Matrix& matrix, Counts& counts, const std::string& address);

  std::size_t read(Time now, std::string_view bytes) override;
  void tell(Bulletin& bulletin) override;

 private:
  using Lines = std::span<const std::string_view>;

  // What follows the ACK, or nothing for a NAK. They throw std::invalid_argument, which is a NAK too.
  std::optional<std::string> answer(std::string_view heading, Lines lines);
  std::optional<std::string> whole_block(std::string_view heading) const;
  std::string route(Lines lines);  // returns what it can tell at once
  void lock(Lines lines);

  std::string tables() const;
  std::string locks_block(std::span<const Number> destinations) const;

  const Matrix& matrix_;
  Counts& counts_;
  std::string who_;    // locks go by address, as on a Videohub
  std::string block_;  // so far
};

}  // namespace fabric::panels
