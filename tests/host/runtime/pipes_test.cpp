#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>

#include "plant/change.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

class Pipe : public testing::Test {
 protected:
  bool write(const std::string& text, Traffic traffic = Traffic::live) {
    return writer.write(traffic, {bytes_of(text)}, 1ns);
  }
  PipeReader::Batch read() { return reader.read().value_or(PipeReader::Batch{}); }
  static std::string text_in(const PipeReader::Batch& batch) {
    return {batch.bytes.begin(), batch.bytes.end()};
  }

  Descriptor file = make_unnamed_memory("test", pipe::kBytes);
  PipeWriter writer{file.get()};
  PipeReader reader{file.get()};
};

TEST_F(Pipe, WhatIsHeldStaysWholeWhileAnotherThreadWritesOn) {
  constexpr int kBatches = 20'000;
  const auto text_of = [](int number) {
    return std::string(1 + number * 7919 % kMaxBatchBytes, static_cast<char>(number));
  };
  const std::jthread writing([&](const std::stop_token& stop) {
    for (int number = 0; number < kBatches && !stop.stop_requested(); writer.tend())
      number += write(text_of(number), number % 3 == 0 ? Traffic::urgent : Traffic::live) ? 1 : 0;
  });
  std::map<int, std::pair<int, PipeReader::Batch>> held;
  for (int number = 0; number < kBatches;) {
    const PipeReader::Batch batch = read();
    if (!batch.hold) continue;
    ASSERT_TRUE(text_in(batch) == text_of(number)) << number;
    const auto [earlier, kept] = std::exchange(held[number * number % 101], {number, batch});
    ASSERT_TRUE(!kept.hold || text_in(kept) == text_of(earlier)) << earlier;
    ++number;
  }
}

TEST_F(Pipe, LiveMediaThatIsNotReadOverflowsAndLeavesRoomForTheRest) {
  for (const std::size_t size : {std::size_t{10}, kMaxBatchBytes}) {
    std::size_t written = 0;
    while (write(std::string(size, 'x'))) ++written;
    EXPECT_GE(written, 800);
    EXPECT_TRUE(write("join", Traffic::urgent));
    while (written-- > 0) ASSERT_EQ(read().bytes.size(), size);
    EXPECT_EQ(text_in(read()), "join");
  }
  EXPECT_EQ(reader.overflows(), 2);
}

TEST_F(Pipe, AReaderThatKeepsAllThatItMayNeverStopsTheWriter) {
  std::vector<BufferHold> holds;
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(write(std::string(kMaxBatchBytes, 'x')));
    if (const PipeReader::Batch batch = read(); batch.may_keep) holds.push_back(batch.hold);
  }
  holds.clear();
  for (int second = 0; second < 60; ++second, writer.tend()) {
    write(std::string(2000, 'x'));
    read();
  }
  struct stat status {};
  fstat(file.get(), &status);
  EXPECT_LT(status.st_blocks * 512, 3 * pipe::kChunkBytes);
}

TEST_F(Pipe, ARoomIsReadWhereItWasFilledWhateverIsWrittenMeanwhile) {
  std::deque<std::pair<std::string, PipeReader::Batch>> held;
  for (int number = 0; number < 2000; ++number) {
    const TrunkRoom room = writer.lend(Traffic::live);
    ASSERT_GE(room.bytes.size(), TrunkRooms::kLeastBytes);
    const std::string text(1 + number * 7919 % room.bytes.size(), static_cast<char>(number));
    std::ranges::copy(text, room.bytes.begin());
    ASSERT_TRUE(write(std::string(50'000, 'x')));
    ASSERT_TRUE(writer.write(Traffic::live, {room.bytes.first(text.size())}, 1ns));
    ASSERT_EQ(read().bytes.size(), 50'000);
    held.emplace_back(text, read());
    room.bytes.front() = held.back().first.front() = '!';
    if (held.size() < 20) continue;
    ASSERT_TRUE(text_in(held.front().second) == held.front().first) << number;
    held.pop_front();
  }
}

TEST_F(Pipe, MemoryThatCouldShrinkOrHasAnotherSizeIsRefused) {
  const Descriptor unsealed(memfd_create("test", MFD_ALLOW_SEALING));
  ASSERT_EQ(ftruncate(unsealed.get(), pipe::kBytes), 0);
  EXPECT_THROW(PipeWriter{unsealed.get()}, std::system_error);
  EXPECT_THROW(PipeWriter{make_unnamed_memory("test", 4096).get()}, std::system_error);
  EXPECT_THROW(PipeWriter{-1}, std::system_error);
}

TEST_F(Pipe, EntriesOfAnyBytesLeadNowhereOutsideIt) {
  const auto memory = map_unnamed_memory(file.get(), pipe::kBytes);
  Dice dice(1);
  std::size_t senseless = 0;
  for (int round = 0; round < 300; ++round) {
    for (std::uint8_t& byte : memory->bytes().first(pipe::kChunkBytes))
      byte = dice.chance(0.9) ? dice.next() % 2 : dice.next();
    while (const auto batch = reader.read()) senseless += text_in(*batch).empty() ? 1 : 0;
  }
  EXPECT_GT(senseless, 0);
}

class PipedRouters : public Bench {
 protected:
  PipedRouters() {
    options.shared_memory = true;
    a.emplace(plant, "a", options);
    b.emplace(plant, "b", options);
    EXPECT_TRUE(has_pipes(*a, 2) && has_pipes(*b, 2));
  }

  static bool has_pipes(Station& station, std::uint64_t count) {
    const TrueTime deadline = true_now() + Station::kPatience;
    while (station.counter("pipes") != count && true_now() < deadline) std::this_thread::sleep_for(1ms);
    return station.counter("pipes") == count;
  }

  // Returns whether it went by a pipe.
  bool pass(const std::string& text) {
    const std::uint64_t before = b->counter("pipe_bytes_received");
    a->run([&] { a->loop.send_trunk(0, Lane::live, {bytes_of(text)}); });
    EXPECT_EQ(b->next().bytes, text);
    return b->counter("pipe_bytes_received") > before;
  }

  static std::ptrdiff_t mapped_pipes() {
    std::ifstream maps("/proc/self/maps");
    return std::count(std::istream_iterator<std::string>(maps), {}, "/memfd:fabric-pipe");
  }

  // Restartable, where a std::optional would need a check at each use.
  struct Slot : std::unique_ptr<Station> {
    void emplace(const Plant& of, const char* name, const LoopOptions& with) {
      std::unique_ptr<Station>::operator=(std::make_unique<Station>(of, name, with));
    }
  };
  std::vector<std::shared_ptr<Plant>> editions;  // which must outlive the stations
  Slot a;
  Slot b;
};

TEST_F(PipedRouters, BatchesKeepTheirDatagramsLinkAndDelay) {
  const std::string batch = std::string(1000, 'x') + "z";
  for (const Lane lane : {Lane::live, Lane::urgent}) {
    for (const PortId port : {0, 1}) {
      const LocalTime before = a->loop.now();
      a->run([&] { a->loop.send_trunk(port, lane, {bytes_of(batch), 1000}); });
      const Event event = b->next();
      EXPECT_EQ(event.bytes + '|' + b->next().bytes, std::string(1000, 'x') + "|z");
      EXPECT_EQ(event.from, port);
      EXPECT_GE(event.time - before, 5ms * (port + 1));
    }
  }
  EXPECT_EQ(a->counter("socket_sends"), 0);
}

TEST_F(PipedRouters, ClockStampsLieTheLinksDelayApart) {
  const LocalTime before = a->loop.now();
  a->run([&] { a->loop.send_clock(1, bytes_of(std::string(44, 'x')), 7); });
  const LocalTime after = a->loop.now();
  const Event departure = a->next();
  const Event arrival = b->next();
  EXPECT_EQ(departure.bytes, "7");
  EXPECT_GE(departure.time, before);
  EXPECT_GE(arrival.time, departure.time + 10ms);
  EXPECT_LE(arrival.time, after + 10ms);
  EXPECT_EQ(a->counter("socket_sends"), 0);
}

TEST_F(PipedRouters, ARoomThatFillsAsItsPipeClosesGoesWholeByTheSocket) {
  TrunkRoom room;
  a->run([&] { room = a->loop.lend_room(0, Lane::live); });
  b.reset();
  options.shared_memory = false;
  b.emplace(plant, "b", options);
  EXPECT_TRUE(has_pipes(*a, 0));
  std::ranges::fill(room.bytes, 'x');
  a->run([&] { a->loop.send_trunk(0, Lane::live, {room.bytes, room.bytes.size()}); });
  EXPECT_TRUE(b->next().bytes == std::string(kMaxBatchBytes, 'x'));
}

TEST_F(PipedRouters, ALinkThatIsMadeToLoseKeepsToItsMtu) {
  const auto faults =
      parse_faults(plant, R"({"kind": "link_impair", "target": "b", "loss": 0.1})", true_now());
  a->run([&] {
    EXPECT_FALSE(a->loop.lend_room(0, Lane::live).bytes.empty());
    a->loop.faults().add(faults.front());
    EXPECT_TRUE(a->loop.lend_room(0, Lane::live).bytes.empty());
  });
}

TEST_F(PipedRouters, ALinkThatIsNamedForUdpHasNoPipeAndTheOtherHas) {
  b.reset();
  options.udp_links = {plant.processes[plant.process_ids.at("b")].ports[0].link};
  b.emplace(plant, "b", options);
  EXPECT_TRUE(has_pipes(*a, 1) && has_pipes(*b, 1));
  EXPECT_FALSE(pass("by the socket"));
}

TEST_F(PipedRouters, ACutLinkDeliversNothing) {
  const auto faults = parse_faults(plant, R"({"kind": "link_cut", "target": "a"})", true_now());
  b->run([&] { b->loop.faults().add(faults.front()); });
  a->run([&] { a->loop.send_trunk(0, Lane::urgent, {bytes_of("lost")}); });
  EXPECT_TRUE(b->reaches("datagrams_lost_by_injection", 1));
  EXPECT_FALSE(b->recorder.next(20ms));
}

TEST_F(PipedRouters, ANeighbourThatStartsAgainIsHeardWithOrWithoutPipesAndNoneIsLeft) {
  for (const bool shared : {false, true}) {
    b.reset();
    EXPECT_TRUE(has_pipes(*a, 0));
    options.shared_memory = shared;
    b.emplace(plant, "b", options);
    EXPECT_TRUE(has_pipes(*a, shared ? 2 : 0) && has_pipes(*b, shared ? 2 : 0));
    EXPECT_EQ(pass("again"), shared);
  }
  EXPECT_EQ(mapped_pipes(), 8);
  a.reset();
  b.reset();
  EXPECT_EQ(mapped_pipes(), 0);
}

TEST_F(PipedRouters, ALinkKeepsItsOrderAsAHandOverClosesAndOpensItsPipe) {
  const std::shared_ptr<Machine> front(std::shared_ptr<void>(), &b->recorder);
  const auto send = [&](const char* text) {
    a->run([&] { a->loop.send_trunk(0, Lane::live, {bytes_of(text)}); });
  };
  b->run([&] { b->loop.interpose(front); });
  for (std::optional<Event> stamped; !stamped; stamped = b->recorder.next(1s))  // the kernel takes a moment
    a->run([&] { a->loop.send_clock(0, bytes_of(std::string(44, 'x')), 0); });
  b->run([&] {
    b->loop.interpose(nullptr);
    send("piped");
    b->loop.interpose(front);
    send("sent");
  });
  std::string order;
  while (order.size() < 9) {
    if (const Event event = b->next(); event.kind == Event::trunk) order += event.bytes;
  }
  EXPECT_EQ(order, "pipedsent");
  EXPECT_FALSE(pass("closed"));
  b->run([&] { b->loop.interpose(nullptr); });
  EXPECT_TRUE(pass("open"));
}

TEST_F(PipedRouters, OneThatMayMakeNoPipeIsSentDatagrams) {
  b.reset();
  ASSERT_TRUE(has_pipes(*a, 0));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit low{pipe::kBytes - 1, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &low);
  b.emplace(plant, "b", options);
  EXPECT_FALSE(pass("sent"));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_TRUE(has_pipes(*a, 2) && pass("piped"));
}

TEST_F(PipedRouters, ARemovedLinkGivesUpItsPipesAndTakesNoneOfANewcomerOnItsPorts) {
  const std::string alone = R"(
    house_rate = 50
    [[registry]]
    name = "reg"
    [[router]]
    name = "a"
    [[link]]
    a = "reg"
    b = "a"
  )";
  const std::string both = alone + R"(
    [[link]]
    a = "b"
    b = "a"
    [[router]]
    name = "b"
    port = )" + std::to_string(layout.http_port(b->id));
  a.reset();
  b.reset();
  plant = parse_plant(both);
  a.emplace(plant, "a", options);
  b.emplace(plant, "b", options);
  ASSERT_TRUE(has_pipes(*a, 1));
  const auto apply = [&](const Plant& running, const std::string& text) {
    editions.push_back(next_edition(running, 1, {"plant.toml", text}, {}));
    a->run([&] { a->loop.take_edition(*editions.back()); });
  };
  apply(plant, alone);
  EXPECT_EQ(a->counter("pipes"), 0);
  b.reset();
  apply(*editions.back(), both);
  b.emplace(*editions.back(), "b", options);
  ASSERT_TRUE(has_pipes(*a, 1) && has_pipes(*b, 1));
  a->run([&] { a->loop.send_trunk(2, Lane::live, {bytes_of("there")}); });
  b->run([&] { b->loop.send_trunk(0, Lane::live, {bytes_of("back")}); });
  EXPECT_EQ(b->next().bytes, "there");
  EXPECT_EQ(a->next().from, 2);
  EXPECT_EQ(a->counter("socket_sends") + b->counter("socket_sends"), 0);
}

TEST_F(Bench, NoPipeJoinsProcessesWhoseMonotonicClocksMayDiffer) {
  const Descriptor bell(eventfd(0, 0));
  const auto start = [&](const char* name) {
    auto pipes = std::make_unique<Pipes>(bell.get(), nullptr);
    pipes->take_edition(plant, plant.process_ids.at(name), layout);
    pipes->tend();
    return pipes;
  };
  const auto in_child = [](const std::function<int()>& work) {
    const pid_t child = fork();
    if (child == 0) _exit(work());
    int status = 0;
    waitpid(child, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  };
  const auto neighbour = start("b");
  const auto offers = [&] { return start("a")->has_every_link() ? 1 : 0; };
  EXPECT_EQ(in_child(offers), 1);
  const int apart = in_child([&] { return unshare(CLONE_NEWTIME) == 0 ? in_child(offers) : 2; });
  if (apart == 2) GTEST_SKIP() << "another time namespace needs root";
  EXPECT_EQ(apart, 0);
}

TEST(Doorbell, EndsASleepOnlyForWhatIsWantedAndDueSooner) {
  const Descriptor event(eventfd(0, EFD_NONBLOCK));
  const auto wakes = [&](Traffic traffic, Nanos due, bool listens) {
    Doorbell bell{};
    EXPECT_TRUE(bell.may_sleep(10ms, listens));
    bell.ring(3, traffic, due, event.get());
    EXPECT_EQ(bell.may_sleep(20ms, false), traffic != Traffic::urgent);
    EXPECT_EQ(bell.answer(), 1U << 3);
    eventfd_t rings = 0;
    return eventfd_read(event.get(), &rings) == 0;
  };
  EXPECT_TRUE(wakes(Traffic::urgent, 9ms, false));
  EXPECT_FALSE(wakes(Traffic::urgent, 11ms, false));
  EXPECT_FALSE(wakes(Traffic::live, 9ms, false));
  EXPECT_TRUE(wakes(Traffic::live, 9ms, true));
  EXPECT_FALSE(wakes(Traffic::clock, 9ms, true));
}

TEST(PipeDoors, OneInAnotherNetworkOrOfAnotherUserIsNotUsed) {
  const std::string name = "fabric/test/" + std::to_string(getpid());
  const auto door = LocalSocket::listen_by_name(name);
  EXPECT_TRUE(LocalSocket::connect_by_name(name));
  EXPECT_FALSE(LocalSocket::listen_by_name(name));
  for (const bool moves : {true, false}) {
    const pid_t child = fork();
    if (child == 0) {
      if ((moves ? unshare(CLONE_NEWNET) : setuid(65534)) != 0) _exit(2);
      _exit(LocalSocket::connect_by_name(name) ? 1 : 0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    if (WEXITSTATUS(status) == 2) GTEST_SKIP() << "another network or user needs root";
    EXPECT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace fabric::runtime
