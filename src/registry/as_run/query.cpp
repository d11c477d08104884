#include "registry/as_run/query.h"

#include <unordered_set>

#include "registry/as_run/doubles.h"
#include "registry/as_run/rolls.h"
#include "registry/as_run/silences.h"
#include "registry/as_run/takes.h"
#include "registry/as_run/under_way.h"
#include "registry/log/storage.h"

namespace fabric::as_run {
namespace {

PlantTime at(std::int64_t nanos) { return PlantTime{Nanos{nanos}}; }

// The items nearest to the present, on one side of it.
class Nearest {
 public:
  Nearest(bool past, const Question& question) : past_(past), question_(question) {}

  void add(Item item) {
    items_.push_back(std::move(item));
    if (items_.size() > 2 * std::max(question_.limit, kept_) + 1'000) kept_ = keep(question_.limit).size();
  }

  // The nearest first.
  Items& keep(std::size_t limit) {
    put_in_output_order(items_);
    if (past_) std::ranges::reverse(items_);
    auto end = items_.begin();
    for (lines_ = 0; end != items_.end(); lines_ += end++->lines_size()) {
      const bool same_instant = question_.until && end != items_.begin() && end->time() == end[-1].time();
      if (lines_ >= limit && !same_instant) break;
    }
    is_cut_short_ |= end != items_.end();
    items_.erase(end, items_.end());
    return items_;
  }

  std::size_t lines() const { return lines_; }  // that were last kept
  bool is_cut_short() const { return is_cut_short_; }

 private:
  bool past_;
  const Question& question_;
  Items items_;
  std::size_t kept_ = 0;
  std::size_t lines_ = 0;
  bool is_cut_short_ = false;
};

class Inquiry {
 public:
  Inquiry(const Question& question, const View& view, const StatusSnapshot& status)
      : question_(question),
        view_(view),
        status_(status),
        // A replica that has yet to learn the time takes everything to be past.
        now_(status.time() == PlantTime{} ? PlantTime::max() - 1h : status.time()),
        since_(std::max(question.since.value_or(PlantTime{}), at(view.expired_before))),
        until_(question.until.value_or(PlantTime::max())) {}

  Answer run() {
    add_open();
    add_waiting();
    Search search{second_of(since_), second_of(std::min(until_, now_)), true, terms()};
    add_stored(search);
    Answer answer;
    Items& past = past_.keep(question_.limit);
    // What is still to come gets only the room that the past leaves.
    if (past_.lines() < question_.limit) {
      add_stored({std::max(search.first, search.last + 1), second_of(until_), false, search.terms});
      past_.keep(question_.limit);
      answer.items = std::move(ahead_.keep(question_.limit - std::min(question_.limit, past_.lines())));
      std::ranges::reverse(answer.items);
    }
    if (past_.is_cut_short()) answer.more_before = time_of(past.back());
    std::ranges::move(past, std::back_inserter(answer.items));
    drop_doubles(answer.items);
    if (!answer.more_before) std::ranges::move(under_way(), std::back_inserter(answer.items));
    add_gaps(answer);
    return answer;
  }

 private:
  std::vector<Term> terms() const {
    std::vector<Term> terms;
    for (const std::string& name : question_.names) terms.push_back(destination_term(name));
    if (terms.empty() && question_.user) terms.push_back(user_term(*question_.user));
    return terms;
  }

  bool is_by_user(std::string_view who) const { return !question_.user || user_of(who) == *question_.user; }
  bool is_ahead(const Item& item) const { return time_of(item) > now_ && !has_played(item); }

  bool is_wanted(const Item& item) const {
    const bool of_kind =
        item.kind() == Item::TAKE ? is_by_user(item.who()) : !question_.only_takes && !question_.user;
    return of_kind && item.began() == 0 && time_of(item) >= since_ && time_of(item) < until_ &&
           is_shown(item);
  }

  bool is_shown(const Item& item) const {
    return item.kind() != Item::ROLL && question_.is_destination(item.destination()) &&
           silences_.shows(item) && !rolls_.is_repeated(item);
  }

  Items under_way() {
    if (!question_.since || question_.only_takes || question_.user || since_ > std::min(now_, until_))
      return {};
    UnderWay outages(since_, view_.accounts, view_.rests);
    const auto add_all = [&](const Items& items) {
      for (const Item& item : items) {
        if (is_shown(item)) outages.add(item);
      }
    };
    for (const auto& batch : view_.waiting) add_all(batch->events);
    bool is_sound = true;
    const auto add_found = [&](const Found& found) {
      add_all(read(found));
      is_sound &= !boost::icl::intersects(unreadable_, span_of(found.second));
    };
    const auto add_latest_first = [&](Search search) {
      while (const auto found = view_.storage->find(search)) {
        add_found(*found);
        search.last = found->second - 1;
      }
    };
    try {
      for (const Search& search : outages.searches(terms())) add_latest_first(search);
      for (Second first = 0; const auto search = outages.search_for_moves(first);) {
        const auto found = view_.storage->find(*search);
        if (!found) break;
        add_found(*found);
        first = found->second + 1;
      }
      const auto whole = view_.covered.find(epoch_ns(since_));
      if (view_.catalog && whole != view_.covered.end() && whole->upper() > epoch_ns(now_)) {
        if (const auto search = outages.search_for_removals(*view_.catalog, view_.accounts, whole->lower())) {
          add_latest_first(*search);
          for (const auto& batch : view_.waiting) add_all(batch->events);
        }
      }
    } catch (const log::StorageError&) {
      is_sound = false;
    }
    if (!is_sound) unreadable_ += span_of(second_of(since_));
    Items first = outages.first_items();
    rolls_.drop_ended(first, epoch_ns(since_));
    return first;
  }

  Items read(const Found& found) {
    Items items;
    if (!unpack(found, view_.ledger, items)) {
      unreadable_ += span_of(found.second);
      view_.on_damage(found.second);
    }
    return items;
  }

  // Returns how many lines it added, to the past or to what is ahead as asked.
  std::size_t add(Item item, bool count_ahead = false) {
    if (!is_wanted(item)) return 0;
    silences_.explain(item);
    const bool ahead = is_ahead(item);
    if (!ahead && !has_played(item) && played_.has(item)) return 0;
    const std::size_t lines = ahead == count_ahead ? item.lines_size() : 0;
    (ahead ? ahead_ : past_).add(std::move(item));
    return lines;
  }

  // The history knows more of a salvo that is under way than has been written of it, unless a recovery has
  // lost a cut.
  std::size_t add_ended(Items items, bool count_ahead = false) {
    std::size_t lines = 0;
    for (Item& item : items) {
      if (has_played(item) || !open_.contains(item.salvo())) lines += add(std::move(item), count_ahead);
    }
    return lines;
  }

  void add_open() {
    const registry::History::Records& records = status_.contents().records;
    std::vector<const registry::Record*> salvos;
    for (std::size_t place = records.first(); place < records.end(); ++place) {
      if (is_open(*records[place]) && is_by_user(records[place]->result.who))
        salvos.push_back(records[place].get());
    }
    std::ranges::sort(salvos, {}, [](const registry::Record* salvo) {
      return std::pair(salvo->result.time, salvo->entry);
    });
    const TakeNames names(view_.catalog);
    std::size_t lines_ahead = 0;
    for (const registry::Record* salvo : salvos) {
      open_.insert(salvo->result.id);
      const auto& routes = salvo->result.routes;
      for (std::size_t place = 0; place < routes.size(); ++place) {
        if (lines_ahead > question_.limit && salvo->result.time > now_) break;
        const RouteResult& route = routes[place];
        if (!is_take(salvo->result, route) || !question_.is_destination(names.destination(route))) continue;
        lines_ahead += add(
            names.item(*salvo, place, status_.as_run(*salvo, route), status_.progress(*salvo, route)), true);
      }
    }
  }

  void add_waiting() {
    const registry::Catalog* catalog = nullptr;
    std::optional<TakeNames> names;
    for (const auto& batch : view_.waiting) {
      add_ended(batch->events);
      if (batch->salvos.empty()) continue;
      if (std::exchange(catalog, batch->catalog.get()) != batch->catalog.get()) names.emplace(batch->catalog);
      for (const auto& salvo : batch->salvos) {
        Items items;
        if (is_by_user(salvo->result.who)) names->add_ended(*salvo, question_.is_destination, items);
        add_ended(std::move(items));
      }
    }
  }

  // It reads one second past the limit, which shows whether there are more.
  void add_stored(Search search) try {
    for (std::size_t lines = 0, last_added = 0; last_added == 0 || lines - last_added < question_.limit;) {
      const auto found = view_.storage->find(search);
      if (!found) return;
      Items items = read(*found);
      std::erase_if(items, [&](const Item& item) { return !is_wanted(item); });
      put_in_order(items);
      last_added = add_ended(std::move(items), !search.latest_first);
      lines += last_added;
      search.latest_first ? search.last = found->second - 1 : search.first = found->second + 1;
    }
  } catch (const log::StorageError&) {
    if (search.latest_first)
      unreadable_ += Span(search.first * kNanosPerSecond, (search.last + 1) * kNanosPerSecond);
  }

  // The file may have been set aside, and the recorder have yet to hear of it.
  bool has_read_the_same_file() const try {
    pb::AsRunLedger ledger;
    return ledger.ParseFromString(view_.storage->ledger_as_it_is()) &&
           ledger.writes() >= view_.ledger.writes();
  } catch (const log::StorageError&) {
    return view_.ledger.writes() == 0;
  }

  void add_gaps(Answer& answer) const {
    const Spans covered = has_read_the_same_file() ? view_.covered : Spans();
    std::int64_t horizon = covered.empty() ? epoch_ns(status_.time()) : boost::icl::lower(covered);
    if (view_.born > 0) horizon = std::min(horizon, view_.born);
    horizon = std::max(horizon, view_.expired_before);
    answer.horizon = at(horizon);

    const PlantTime from = answer.more_before.value_or(question_.since.value_or(PlantTime{}));
    const Span asked(epoch_ns(from), epoch_ns(std::min(until_, status_.time())));
    for (const Span& span : Spans(Span(horizon, epoch_ns(status_.time()))) - covered) {
      if (boost::icl::intersects(span, asked))
        answer.gaps.push_back({Gap::Cause::unwatched, at(span.lower()), at(span.upper())});
    }
    for (const Span& span : unreadable_) {
      if (span.upper() > epoch_ns(from))
        answer.gaps.push_back({Gap::Cause::unreadable, at(span.lower()), at(span.upper())});
    }
    // A question with no start means all that the plant has played.
    const bool has_all =
        !question_.since && view_.born == horizon && view_.expired_before == 0 && until_ > answer.horizon;
    if ((from < answer.horizon && !has_all) || covered.empty())
      answer.gaps.push_back({Gap::Cause::horizon, {}, answer.horizon});
    std::ranges::sort(answer.gaps, std::greater(), &Gap::until);
  }

  const Question& question_;
  const View& view_;
  const StatusSnapshot& status_;
  PlantTime now_;
  PlantTime since_;
  PlantTime until_;
  Silences silences_{view_.accounts, view_.covered& Span(0, epoch_ns(now_))};
  Nearest past_{true, question_};
  Nearest ahead_{false, question_};
  std::unordered_set<std::string_view> open_;  // salvos' ids
  PlayedNearby played_{*view_.storage, terms()};
  Rolls rolls_{*view_.storage, view_.waiting};
  Spans unreadable_;
};

}  // namespace

Answer answer(const Question& question, const View& view, const StatusSnapshot& status) {
  return Inquiry(question, view, status).run();
}

}  // namespace fabric::as_run
