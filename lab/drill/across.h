// Operators whose salvos span regions. Each region's judge is shown its own part of each, and holds it to all
// that it holds any salvo to. across_check.h checks what no one region can see.
#pragma once

#include <mutex>

#include "lab/drill/across_check.h"
#include "lab/drill/clients.h"
#include "lab/drill/drill.h"

namespace fabric::lab {

// Each region's thread makes the calls for that region.
class Across {
 public:
  Across(std::span<const Plant> regions, const Drill& drill);

  // Faults that are timed to meet a salvo at any of its steps.
  std::vector<EventLine> mishaps() const;

  void join(std::size_t region, Harness& harness, Clients& clients);  // before any region plays
  void play(std::size_t region, TrueTime begin);
  void look_up_all(std::size_t region);  // once the faults are over; it lets time pass
  void note_outputs(std::size_t region, const Judge& judge);

  // Once every region has finished.
  boost::json::object report() const { return check_across(regions_, record_); }

 private:
  struct Seat {
    Harness* harness = nullptr;
    Clients* clients = nullptr;
    std::size_t waiting = 0;
  };

  void draw_salvo(const Drill& drill, Nanos at, Dice& dice);
  void send(std::size_t region, std::size_t salvo, web::Request request, std::size_t tries);
  void post(std::size_t salvo);
  void show_regions(std::size_t salvo, const std::string& method);

  std::span<const Plant> regions_;
  std::vector<Seat> seats_;
  std::mutex mutex_;  // of the record
  AcrossRecord record_;
};

}  // namespace fabric::lab
