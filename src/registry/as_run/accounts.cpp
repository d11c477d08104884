#include "registry/as_run/accounts.h"

#include <algorithm>

#include "registry/as_run/timing.h"

namespace fabric::as_run {

Account::Place Account::first_reaching(std::uint64_t run, std::int64_t time) const {
  return std::ranges::lower_bound(stretches_, std::pair(run, time), {},
                                  [](const Stretch& each) { return std::pair(each.run, each.through); });
}

void Account::add(Stretch stretch) {
  const auto first = first_reaching(stretch.run, stretch.from - kLongestSilence.count());
  auto end = first;
  for (; end != stretches_.end() && end->run == stretch.run &&
         end->from - kLongestSilence.count() <= stretch.through;
       ++end) {
    if (end->through > stretch.through) stretch.endings.clear();
    if (end->through > stretch.through || (end->through == stretch.through && !stretch.unplayed))
      stretch.unplayed = end->unplayed;
    stretch.edition = std::max(stretch.edition, end->edition);
    if (end->through >= stretch.through) stretch.endings.insert(end->endings.begin(), end->endings.end());
    stretch.from = std::min(stretch.from, end->from);
    stretch.through = std::max(stretch.through, end->through);
  }
  if (!stretch.endings.empty()) stretch.unplayed = nullptr;
  stretches_.insert(stretches_.erase(first, end), std::move(stretch));
}

bool Account::leads_to(std::uint64_t run, std::int64_t told) const {
  const auto near = first_reaching(run, told - kLongestSilence.count());
  return near != stretches_.end() && near->run == run && near->from <= told;
}

bool Account::saw_change(std::int64_t time, std::uint32_t edition) const {
  return std::ranges::any_of(stretches_, [&](const Stretch& each) {
    return each.edition >= edition && each.through >= time &&
           first_reaching(each.run, std::numeric_limits<std::int64_t>::min())->from <= time;
  });
}

std::vector<Stretch> Account::lacks_of(const Stretch& stretch) const {
  std::vector<Stretch> parts;
  Stretch rest = stretch;
  for (auto held = first_reaching(rest.run, rest.from);
       held != stretches_.end() && held->run == rest.run && held->from <= rest.through; ++held) {
    if (held->from > rest.from) parts.push_back({rest.run, rest.from, held->from});
    if (held->through > rest.through ||
        (held->through == rest.through && std::ranges::includes(held->endings, rest.endings)))
      return parts;
    rest.from = held->through;
  }
  parts.push_back(std::move(rest));
  return parts;
}

std::vector<Stretch> Account::by_time() const {
  std::vector<Stretch> sorted = stretches_;
  std::ranges::stable_sort(sorted, {}, &Stretch::from);
  return sorted;
}

std::int64_t Account::exact_from() const {
  return stretches_.size() < kMostStretches ? 0 : by_time()[stretches_.size() - kMostStretches].from;
}

// The last that has expired stays, since it says whether the next is of a restart.
void Account::trim(std::int64_t expired_before) {
  std::int64_t last_expired = 0;
  for (const Stretch& each : stretches_) {
    if (each.through < expired_before) last_expired = std::max(last_expired, each.through);
  }
  std::erase_if(stretches_, [&, exact = exact_from()](const Stretch& each) {
    return each.through < last_expired ||
           (each.from < exact && Nanos{each.through - each.from} < kLongStretch);
  });
}

void merge(const Accounts& more, Accounts& into) {
  for (const auto& [node, account] : more) {
    for (const Stretch& stretch : account.stretches()) into[node].add(stretch);
  }
}

Accounts decode_accounts(const StoredAccounts& stored) {
  Accounts accounts;
  for (const pb::AsRunAccount& each : stored) {
    Account& account = accounts[each.node()];
    for (const pb::AsRunAccount::Stretch& stretch : each.stretches())
      account.add({stretch.run(),
                   stretch.from(),
                   stretch.through(),
                   {stretch.endings().begin(), stretch.endings().end()},
                   stretch.edition(),
                   stretch.has_unplayed() ? std::make_shared<pb::AsRunAccount::Unplayed>(stretch.unplayed())
                                          : nullptr});
  }
  return accounts;
}

void encode_accounts(const Accounts& accounts, StoredAccounts& stored) {
  stored.Clear();
  for (const auto& [node, account] : accounts) {
    pb::AsRunAccount& added = *stored.Add();
    added.set_node(node);
    for (const Stretch& stretch : account.stretches()) {
      pb::AsRunAccount::Stretch& out = *added.add_stretches();
      out.set_run(stretch.run);
      out.set_from(stretch.from);
      out.set_through(stretch.through);
      out.mutable_endings()->Add(stretch.endings.begin(), stretch.endings.end());
      out.set_edition(stretch.edition);
      if (stretch.unplayed) *out.mutable_unplayed() = *stretch.unplayed;
    }
  }
}

}  // namespace fabric::as_run
