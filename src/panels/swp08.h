// The router's end of one SW-P-08 (Pro-Bel) connection.
#pragma once

#include "panels/press.h"
#include "panels/session.h"
#include "panels/swp08_wire.h"

namespace fabric::panels {

class Swp08Session final : public Session {
 public:
  Swp08Session(const Matrix& matrix, Counts& counts, std::string address, Nanos round_trip)
      : matrix_(matrix), counts_(counts), address_(std::move(address)), press_(round_trip) {}

  std::size_t read(Time now, std::string_view bytes) override;
  void tell(Bulletin& bulletin) override;
  bool is_gathering() const override { return press_.due() != Time::max(); }
  Time on_quiet(Time now) override;

 private:
  void on_message(Time now, swp08::Reader request);
  void take(std::vector<Connect> connects, std::optional<Number> group = {});
  void protect(const swp08::Point& point, bool on);
  void stage(swp08::Reader& request);
  void go(swp08::Reader& request);
  void read_back(swp08::Reader& request);

  const Matrix& matrix_;
  Counts& counts_;
  std::string address_;
  swp08::Deframer deframer_;
  bool extended_ = false;  // the panel has used such a command, so it is told of changes in that form
  Press press_;
  std::optional<Time> first_answered_;  // its acknowledgement of that shows its round trip, through any proxy
  bool has_acknowledged_ = false;
  std::map<Number, std::vector<Connect>> groups_;  // its own, so that no other panel can fire or spoil them
  std::size_t staged_ = 0;
};

}  // namespace fabric::panels
