// What a node's next run knows of its senders.
#include "web/nmos_node/admission_copy.h"

#include <gtest/gtest.h>

#include "tests/base/io/silent_io.h"

namespace fabric::nmos_node {
namespace {

class Disk final : public test::SilentIo {
 public:
  void offload(std::function<void()> work, std::function<void(LocalTime)> done) override {
    writes_.emplace_back(std::move(work), std::move(done));
  }

  NodeFile file() {
    while (!writes_.empty()) {
      for (const auto& [work, done] : std::exchange(writes_, {})) {
        work();
        done({});
      }
    }
    return {text, [this](const std::string& written) { text = written; }};
  }

  std::string text;

 private:
  std::vector<std::pair<std::function<void()>, std::function<void(LocalTime)>>> writes_;
};

TEST(KilledNode, KnowsUnderWhichIdEachSenderHasPlayed) {
  Disk disk;
  disk.text = "17 65536 100 input audio guest 1\n";  // as 0.8.0 wrote it
  AdmissionCopy killed(disk, disk.file());
  edge::PortSenders senders;
  edge::note_played(senders, {5004, 97, 0xFFFF'FFFF, 0x11}, 0xFFFF'FFFF'FFFF'FFFF);
  edge::note_played(senders, {5004, 97, 1, 0x22}, 2);
  killed.keep(senders);

  const AdmissionCopy next(disk, disk.file());
  EXPECT_EQ(next.port_senders(), senders);
  EXPECT_EQ(next.of("input audio guest 1"), (edge::Admissions{{{17, 65536}, 100}}));
}

}  // namespace
}  // namespace fabric::nmos_node
