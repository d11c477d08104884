#include "host/security/tunnel.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <istream>
#include <mutex>
#include <ostream>

#include "base/wire/trunk.h"
#include "host/security/derive.h"

namespace fabric::security {
namespace {

static_assert(kCipherBytes == wire::kCipherSpare);

constexpr std::size_t kAttemptAt = 5;
constexpr std::size_t kFlightAt = 13;
constexpr std::size_t kFlightHead = 14;
constexpr std::size_t kFlightTag = 16;
constexpr std::uint8_t kLastFlight = 3;

constexpr std::size_t kMostSessions = 3;  // the one in use, the one before, and the next

// A recorded first flight is answered like a new one, so several are kept.
constexpr std::size_t kMostAttempts = 8;

}  // namespace

Tunnel::Counts& Tunnel::Counts::operator+=(const Counts& more) {
  forged += more.forged;
  replayed += more.replayed;
  keyless += more.keyless;
  handshakes += more.handshakes;
  return *this;
}

void Tunnel::set_secret(std::string secret) {
  const std::lock_guard lock(mutex_);
  if (secret == secret_) return;
  secret_ = std::move(secret);
  tag_key_ = derive(secret_, "handshake");
  sessions_.clear();
  sending_.reset();
  attempts_.clear();
  heard_at_ = {};
}

std::string Tunnel::tag_of(Bytes covered) const {
  return derive(tag_key_, as_text(covered)).substr(0, kFlightTag);
}

Tunnel::SessionPtr Tunnel::find(std::uint32_t id) const {
  const auto found = std::ranges::find(sessions_, id, &Session::id);
  return found != sessions_.end() ? *found : nullptr;
}

// Silence may mean that the other end has restarted. If it has not, the old keys serve until the new are
// made.
std::string Tunnel::poll(TrueTime now) {
  const std::lock_guard lock(mutex_);
  attempts_.remove_if([&](const Attempt& each) { return now >= each.moved_at + kAttemptLasts; });
  if (!calls_ || secret_.empty()) return {};
  if (!attempts_.empty()) {
    if (now < repeat_at_) return {};
    repeat_at_ = now + kRepeatAfter;
    return attempts_.front().datagram;
  }
  // The first word by new keys is a round trip away.
  if (sending_ && now < std::max(heard_at_ + kSilence, agreed_at_ + 2 * kSilence) && now < renew_at_)
    return {};
  std::uint64_t id = random_number();
  while (find(id % CipherWord::kKeys)) ++id;
  return advance(now, attempts_.emplace_back(id, true, secret_), 0, {});
}

std::string Tunnel::on_handshake(TrueTime now, Bytes datagram) {
  const std::lock_guard lock(mutex_);
  if (secret_.empty()) {
    ++counts_.keyless;
    return {};
  }
  if (datagram.size() <= kFlightHead + kFlightTag ||
      CRYPTO_memcmp(tag_of(datagram.first(datagram.size() - kFlightTag)).data(),
                    datagram.last(kFlightTag).data(), kFlightTag) != 0 ||
      (datagram[kFlightAt] % 2 == 1) != calls_) {
    ++counts_.forged;
    return {};
  }
  const std::uint64_t id = boost::endian::load_big_u64(&datagram[kAttemptAt]);
  const std::uint8_t flight = datagram[kFlightAt];
  const Bytes records = datagram.subspan(kFlightHead, datagram.size() - kFlightHead - kFlightTag);
  const auto known = std::ranges::find(attempts_, id, &Attempt::id);
  if (known == attempts_.end()) {
    if (flight != 0) return {};
    if (attempts_.size() == kMostAttempts) attempts_.pop_front();
    return advance(now, attempts_.emplace_back(id, false, secret_), 1, records);
  }
  if (!calls_ && flight + 1 == known->flight) return known->datagram;  // its answer may have been lost
  if (flight != known->flight + 1 || flight > kLastFlight) return {};
  std::string next = advance(now, *known, flight + 1, records);
  if (const std::optional<DtlsHandshake::Keys> keys = known->handshake.keys()) {
    adopt(now, id % CipherWord::kKeys, *keys);
    if (calls_) attempts_.clear();
  }
  return next;
}

std::string Tunnel::advance(TrueTime now, Attempt& attempt, std::uint8_t flight, Bytes records) {
  const std::string next = attempt.handshake.step(records);
  attempt.flight = flight;
  attempt.moved_at = now;
  attempt.datagram.clear();
  repeat_at_ = now + kRepeatAfter;
  if (next.empty()) return {};
  std::array<std::uint8_t, kFlightHead> head{kHandshakeKind};
  wire::put32(&head[1], CipherWord{number_}.packed());
  boost::endian::store_big_u64(&head[kAttemptAt], attempt.id);
  head[kFlightAt] = flight;
  attempt.datagram.append(as_text(head)).append(next);
  return attempt.datagram += tag_of(as_bytes(attempt.datagram));
}

void Tunnel::adopt(TrueTime now, std::uint32_t id, const DtlsHandshake::Keys& keys) {
  if (sending_ && sending_->id == id) sending_.reset();  // a caller that has restarted cannot know
  std::erase(sessions_, find(id));
  if (sessions_.size() == kMostSessions)
    sessions_.erase(sessions_.begin() + (sessions_[0] == sending_ ? 1 : 0));
  sessions_.push_back(std::make_shared<Session>(Session{id, keys}));
  if (calls_) sending_ = sessions_.back();
  agreed_at_ = now;
  renew_at_ = now + kKeysLast;
  ++counts_.handshakes;
}

bool Tunnel::close(std::size_t channel, Datagrams plain, bool by_stream,
                   const std::function<void(Datagrams)>& send) {
  if (plain.bytes.empty()) return true;
  const std::size_t segment = std::min(plain.bytes.size(), plain.segment == 0 ? SIZE_MAX : plain.segment);
  const std::size_t count = (plain.bytes.size() + segment - 1) / segment;
  const bool big = by_stream && wire::is_big(plain.bytes);
  CipherKey key;
  std::uint32_t word = 0;
  std::uint64_t counter = 0;
  {
    const std::lock_guard lock(mutex_);
    if (!sending_) return false;
    key = sending_->keys.out;
    word = CipherWord{big ? wire::get32(&plain.bytes[wire::kKindBytes]) >> wire::kStreamShift : number_, big,
                      static_cast<std::uint32_t>(channel), sending_->id, sending_->life}
               .packed();
    std::uint64_t& next = sending_->counters[word];
    if (next + count > CipherKey::kCounters) return false;
    counter = std::exchange(next, next + count);
  }
  thread_local std::vector<std::uint8_t> out;
  const std::size_t stride = segment + kCipherBytes;
  const std::size_t most = std::clamp<std::size_t>(kMaxBatchBytes / stride, 1, count) * stride;
  if (out.size() < most) out.resize(most);
  for (Bytes rest = plain.bytes; !rest.empty();) {
    std::size_t used = 0;
    while (used < most && !rest.empty()) {
      const std::size_t size = std::min(segment, rest.size());
      key.encrypt(word, counter++, rest.first(size), &out[used]);
      used += size + kCipherBytes;
      rest = rest.subspan(size);
    }
    send({{out.data(), used}, stride});
  }
  return true;
}

Tunnel::Opened Tunnel::open(TrueTime now, std::size_t channel, MutableBytes batch, std::size_t segment) {
  Opened all;
  if (segment == 0) segment = batch.size();
  for (MutableBytes rest = batch; !rest.empty();) {
    const MutableBytes some = rest.first(std::min(rest.size(), segment * kMaxBatchDatagrams));
    const Opened opened = open_some(now, channel, some, segment, batch.data() + all.bytes.size());
    all = {batch.first(all.bytes.size() + opened.bytes.size()), opened.segment,
           all.is_newest || opened.is_newest};
    rest = rest.subspan(some.size());
  }
  all.segment = std::min(all.segment, all.bytes.size());
  return all;
}

// The lock is held only to find keys and to note counters, so that threads decrypt side by side.
Tunnel::Opened Tunnel::open_some(TrueTime now, std::size_t channel, MutableBytes batch, std::size_t segment,
                                 std::uint8_t* out) {
  const std::size_t count = (batch.size() + segment - 1) / segment;
  const auto datagram = [&](std::size_t at) {
    return batch.subspan(at * segment, std::min(segment, batch.size() - at * segment));
  };
  std::array<SessionPtr, kMostSessions> sessions;
  std::unique_lock lock(mutex_);
  std::ranges::copy(sessions_, sessions.begin());
  lock.unlock();

  std::array<const SessionPtr*, kMaxBatchDatagrams> opened_by{};
  Counts refused;
  for (std::size_t at = 0; at < count; ++at) {
    const MutableBytes each = datagram(at);
    if (each.size() <= kCipherBytes || each[0] != kEncryptedKind ||
        CipherWord::of(word_in(each)).channel != channel) {
      ++refused.forged;
      continue;
    }
    const std::uint32_t id = CipherWord::of(word_in(each)).key;
    const auto* session =
        std::ranges::find_if(sessions, [&](const SessionPtr& one) { return one && one->id == id; });
    if (session == sessions.end()) {
      ++refused.keyless;
    } else if ((*session)->keys.in.decrypt(each)) {
      opened_by[at] = session;
    } else {
      ++refused.forged;
    }
  }

  Opened opened{.segment = segment - std::min(segment, kCipherBytes)};
  lock.lock();
  counts_ += refused;
  for (std::size_t at = 0; at < count; ++at) {
    if (opened_by[at] == nullptr) continue;
    const SessionPtr& session = *opened_by[at];
    ReplayWindow& window = session->windows[word_in(datagram(at))];
    const std::uint64_t counter = counter_in(datagram(at));
    const auto place = std::ranges::find(sessions_, session);
    if (place == sessions_.end() || !window.admit(counter)) {
      ++counts_.replayed;
      opened_by[at] = nullptr;
      continue;
    }
    if (!sending_ || place > std::ranges::find(sessions_, sending_)) sending_ = session;
    opened.is_newest |= session == sending_ && window.next() == counter + 1;
    heard_at_ = now;
  }
  lock.unlock();

  std::size_t size = 0;
  for (std::size_t at = 0; at < count; ++at) {
    if (opened_by[at] == nullptr) continue;
    const Bytes plain = datagram(at).subspan(kCipherHead, datagram(at).size() - kCipherBytes);
    std::memmove(out + std::exchange(size, size + plain.size()), plain.data(), plain.size());
  }
  opened.bytes = {out, size};
  return opened;
}

bool Tunnel::has_keys() const {
  const std::lock_guard lock(mutex_);
  return sending_ != nullptr;
}

TrueTime Tunnel::heard_at() const {
  const std::lock_guard lock(mutex_);
  return heard_at_;
}

Tunnel::Counts Tunnel::counts() const {
  const std::lock_guard lock(mutex_);
  return counts_;
}

// Each successor sends in a life that no other has had. When those run out, it must agree new keys.
void Tunnel::save(std::ostream& out) {
  const std::lock_guard lock(mutex_);
  std::vector<SessionPtr> given = sessions_;
  std::erase_if(given, [](const SessionPtr& each) { return each->lives_given + 1 == CipherWord::kLives; });
  out << ' ' << given.size();
  for (const SessionPtr& session : given) {
    out << ' ' << session->id << ' ' << ++session->lives_given << ' ' << (session == sending_);
    for (const CipherKey& key : {session->keys.out, session->keys.in}) {
      for (const unsigned byte : key.bytes) out << ' ' << byte;
    }
    out << ' ' << session->windows.size();
    for (const auto& [word, window] : session->windows) out << ' ' << word << ' ' << window.next();
  }
}

void Tunnel::restore(TrueTime now, std::istream& in) {
  const auto read = [&in] {
    std::uint64_t number = 0;
    in >> number;
    return number;
  };
  const std::lock_guard lock(mutex_);
  sessions_.clear();
  sending_.reset();
  attempts_.clear();
  for (std::size_t left = std::min<std::size_t>(read(), kMostSessions); left > 0; --left) {
    Session& session = *sessions_.emplace_back(std::make_shared<Session>());
    session.id = read();
    session.life = session.lives_given = read();
    if (read() != 0) sending_ = sessions_.back();
    for (CipherKey* key : {&session.keys.out, &session.keys.in}) std::ranges::generate(key->bytes, read);
    for (std::uint64_t windows = read(); windows > 0 && in; --windows) {
      const std::uint32_t word = read();
      session.windows[word] = ReplayWindow(read());
    }
  }
  heard_at_ = now;
  renew_at_ = now + 2 * kAttemptLasts;  // once it is sure to have the link to itself
}

}  // namespace fabric::security
