#include "host/runtime/control_detour.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include "host/runtime/control_connection.h"
#include "host/runtime/timing.h"
#include "host/security/issuing.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

using testing::ElementsAre;

// One process, whose links are a list of what it has sent.
struct DetourEnd final : Detour {
  DetourEnd(const Plant& plant, const std::string& name, const std::filesystem::path& secrets)
      : id(plant.process_ids.at(name)),
        own(plant, id, security::control_tls(security::Credentials(secrets)), mailbox,
            [](const std::function<void()>& task) { task(); }) {
    own.use(this);
  }

  bool reaches(ProcessId /*peer*/) override { return true; }
  void carry(ProcessId /*to*/, Delivery delivery, std::string bytes) override {
    sent.emplace_back(delivery, std::move(bytes));
  }
  void note_way(ProcessId /*from*/, bool /*detoured*/) override {}
  bool is_wanted_by(ProcessId /*peer*/) const override { return false; }

  // Returns the messages that come out.
  std::vector<std::string> pass_to(DetourEnd& other) {
    mailbox.run_tasks([] { return LocalTime{}; });
    std::vector<std::string> messages;
    for (const auto& [delivery, bytes] : std::exchange(sent, {})) {
      if (const auto message = other.own.receive(id, delivery, bytes)) messages.push_back(*message);
    }
    return messages;
  }

  // Whether a message gets through, once a first has set off a handshake.
  bool gets_through_to(DetourEnd& other) {
    own.send(other.id, Delivery::reliable, "first");
    for (int flight = 0; flight < 4; ++flight) {
      pass_to(other);
      other.pass_to(*this);
    }
    own.send(other.id, Delivery::reliable, "second");
    return pass_to(other) == std::vector<std::string>{"second"};
  }

  ProcessId id;
  Mailbox mailbox;
  ControlDetour own;
  std::vector<std::pair<Delivery, std::string>> sent;
};

class DetourKeys : public Bench {
 protected:
  ~DetourKeys() override { remove_all(folder_); }

  std::filesystem::path secrets(const std::string& name) {
    create_directories(folder_);
    if (!exists(folder_ / name)) security::create_credentials(plant, folder_ / name);
    return folder_ / name;
  }

 private:
  std::filesystem::path folder_ =
      std::filesystem::path(testing::TempDir()) / ("detour-" + std::to_string(getpid()));
};

TEST_F(DetourKeys, ARouterCanNeitherReadNorChangeNorRepeatAMessage) {
  DetourEnd process(plant, "a", secrets("ours"));
  DetourEnd replica(plant, "reg1", secrets("ours"));
  ASSERT_TRUE(process.gets_through_to(replica));

  replica.own.send(process.id, Delivery::urgent, "cut to camera one");
  replica.own.send(process.id, Delivery::urgent, "cut to camera two");
  const auto sent = std::exchange(replica.sent, {});
  const std::string& bytes = sent.at(0).second;
  EXPECT_THAT(bytes, testing::Not(testing::HasSubstr("camera")));
  for (std::size_t at = 1; at < bytes.size(); ++at) {
    std::string changed = bytes;
    changed[at] ^= 1;
    EXPECT_FALSE(process.own.receive(replica.id, Delivery::urgent, changed));
    EXPECT_FALSE(process.own.receive(replica.id, Delivery::urgent, bytes.substr(0, at)));
  }
  EXPECT_FALSE(process.own.receive(replica.id, Delivery::reliable, bytes));
  EXPECT_FALSE(process.own.receive(plant.process_ids.at("reg2"), Delivery::urgent, bytes));
  EXPECT_FALSE(replica.own.receive(process.id, Delivery::urgent, bytes));

  replica.sent = {sent[1], sent[0], sent[0], sent[1]};
  EXPECT_THAT(replica.pass_to(process), ElementsAre("cut to camera two", "cut to camera one"));
}

TEST_F(DetourKeys, AnotherPlantsCertificateGetsNone) {
  DetourEnd outsider(plant, "a", secrets("theirs"));
  DetourEnd replica(plant, "reg1", secrets("ours"));
  EXPECT_FALSE(outsider.gets_through_to(replica));
  EXPECT_FALSE(replica.gets_through_to(outsider));
}

TEST_F(DetourKeys, AreAgreedAgainWithAReplicaThatHasRestarted) {
  DetourEnd process(plant, "a", secrets("ours"));
  DetourEnd before(plant, "reg1", secrets("ours"));
  ASSERT_TRUE(process.gets_through_to(before));
  DetourEnd after(plant, "reg1", secrets("ours"));
  std::this_thread::sleep_for(timing::kGreetingTime);
  EXPECT_TRUE(process.gets_through_to(after));
}

TEST_F(DetourKeys, GoWithARevokedCertificate) {
  const std::filesystem::path lost = secrets("ours").string() + "-lost";
  copy(secrets("ours"), lost);
  DetourEnd process(plant, "a", lost);
  DetourEnd replica(plant, "reg1", secrets("ours"));
  ASSERT_TRUE(process.gets_through_to(replica));

  security::replace_authority(secrets("ours"));
  security::renew_certificate(plant, secrets("ours"));
  security::revoke_replaced(secrets("ours"));
  std::this_thread::sleep_for(timing::kGreetingTime);
  replica.own.envelopes().drop_untrusted();
  EXPECT_FALSE(process.gets_through_to(replica));
}

TEST(ControlStall, IsFoundWhenThePeersKernelIsSilentButNotWhenOnlyItsProcessIs) {
  namespace asio = boost::asio;
  asio::io_context context;
  const auto stay = asio::make_work_guard(context);
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  security::TcpSocket socket(asio::make_strand(context));
  socket.connect(acceptor.local_endpoint());
  asio::ip::tcp::socket peer = acceptor.accept();
  const auto connection = std::make_shared<ControlConnection>(security::Socket(std::move(socket), nullptr),
                                                              ControlConnection::Handlers{});
  const auto stalls_within = [&](int messages) {
    for (; messages > 0 && !connection->finds_stall(true_now()); --messages) {
      connection->queue({}, "report");
      connection->flush();
      context.run_for(2 * kStalledAfter);
    }
    return messages > 0;
  };
  EXPECT_FALSE(stalls_within(3));

  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(peer.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  EXPECT_TRUE(stalls_within(2));

  ASSERT_EQ(setsockopt(peer.native_handle(), SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof filter), 0);
  for (int look = 0; look < 200 && connection->finds_stall(true_now()); ++look)
    context.run_for(kStalledAfter);
  EXPECT_FALSE(connection->had_stalled());
}

}  // namespace
}  // namespace fabric::runtime
