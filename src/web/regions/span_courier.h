// Takes what this region has logged of a salvo to its other regions, until each has logged it too. Every
// replica has one, so it goes on though the client and the replica that took the request are gone.
#pragma once

#include <set>

#include "web/regions/span_member.h"

namespace fabric::regions {

// It runs on the machine's thread.
class Courier : public std::enable_shared_from_this<Courier> {
 public:
  Courier(std::shared_ptr<Member> member, std::size_t place) : member_(std::move(member)), place_(place) {}

  // See Registry::on_news_for_regions.
  void carry(const std::shared_ptr<const SalvoResult>& record, bool stops);

 private:
  using Errand = std::pair<std::string, std::string>;  // a salvo's id, and a region

  struct Message {
    std::shared_ptr<const pb::Span> whole;
    bool stops = false;
    std::size_t tries = 0;
  };

  // The errands for one region. A replica that restarts has one for each recent salvo.
  struct Lane {
    std::size_t under_way = 0;
    std::set<std::tuple<bool, std::int64_t, std::string>> waiting;  // by `stops`, when asked, and id
  };

  void enqueue(const Errand& errand);
  void dispatch(const std::string& region);
  void send(const Errand& errand, Message& message);
  void on_answer(LocalTime now, const Errand& errand, bool stopped, bool is_logged);

  std::shared_ptr<Member> member_;
  std::size_t place_;  // among its region's replicas: each begins with another of the far region's
  std::map<Errand, Message> errands_;
  std::map<std::string, Lane> lanes_;  // by region
};

}  // namespace fabric::regions
