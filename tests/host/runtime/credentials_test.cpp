#include "host/security/issuing.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

class WithCredentials : public Bench {
 protected:
  LoopOptions secured(const std::string& name) {
    const std::filesystem::path secrets = folder_ / name;
    std::filesystem::create_directories(folder_);
    if (!exists(secrets)) security::create_credentials(plant, secrets);
    LoopOptions result = options;
    result.credentials.emplace(secrets);
    return result;
  }

  ~WithCredentials() override { remove_all(folder_); }

  const std::string join = "\3join";
  const std::string media = "\1media";

 private:
  std::filesystem::path folder_ =
      std::filesystem::path(testing::TempDir()) / ("fabric-secrets-" + std::to_string(getpid()));
};

TEST_F(WithCredentials, NeighboursHearEachOtherOnceTheyHaveMet) {
  Station a(plant, "a", secured("ours"));
  Station b(plant, "b", secured("ours"));
  a.run([&] { a.loop.send_trunk(0, Lane::urgent, {bytes_of(join)}); });
  ASSERT_TRUE(b.reaches("datagrams_replayed_or_early", 1));
  b.run([&] { b.loop.send_trunk(0, Lane::live, {bytes_of(join)}); });
  EXPECT_EQ(a.next().bytes, join);
}

TEST_F(WithCredentials, ForgeriesFromANeighboursAddressAreDroppedEvenInsideABatch) {
  Station b(plant, "b", secured("ours"));
  Station impostor(plant, "a", options);
  const std::string padding(60, '.');
  const std::string batch = media + padding + join + '.' + padding + media;
  impostor.run([&] {
    impostor.loop.send_trunk(0, Lane::live, {bytes_of(batch), media.size() + padding.size()});
    impostor.loop.send_trunk(0, Lane::urgent, {bytes_of(join)});
  });
  EXPECT_EQ(b.next().bytes, media + padding);
  EXPECT_EQ(b.next().bytes, media);
  EXPECT_TRUE(b.reaches("datagrams_forged", 2));

  impostor.run([&] { impostor.loop.send_clock(0, bytes_of(padding), 0); });
  EXPECT_TRUE(b.reaches("datagrams_forged", 3) || b.counter("clock_stamps_missing") == 1);
  EXPECT_FALSE(b.recorder.next(20ms));
}

TEST_F(WithCredentials, ForgeriesAreDroppedFromAPipeToo) {
  options.shared_memory = true;
  Station b(plant, "b", secured("ours"));
  Station impostor(plant, "a", options);
  ASSERT_TRUE(impostor.reaches("pipes", 2));
  impostor.run([&] {
    impostor.loop.send_trunk(0, Lane::urgent, {bytes_of(join)});
    impostor.loop.send_clock(0, bytes_of(std::string(60, '.')), 0);
    impostor.loop.send_trunk(0, Lane::live, {bytes_of(media)});
  });
  EXPECT_EQ(b.next().bytes, media);
  EXPECT_EQ(b.counter("datagrams_forged"), 2);
  EXPECT_EQ(b.counter("socket_receives"), 0);
}

TEST_F(WithCredentials, ControlNeedsTheSamePlantsCertificate) {
  Station replica(plant, "reg1", secured("ours"));
  for (const LoopOptions& wrong : {options, secured("theirs")}) {
    const std::uint64_t refused = replica.counter("control_connections_refused");
    Station outsider(plant, "a", wrong);
    EXPECT_TRUE(replica.reaches("control_connections_refused", refused + 2));
  }
  EXPECT_EQ(replica.counter("control_connections_made"), 0U);

  Station member(plant, "a", secured("ours"));
  ASSERT_TRUE(member.reaches("control_connections_made", 1));
  const std::string message(100'000, 'x');
  member.run([&] { member.loop.send_control(replica.id, message); });
  EXPECT_TRUE(replica.next().bytes == message);
}

}  // namespace
}  // namespace fabric::runtime
