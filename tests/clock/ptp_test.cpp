#include "clock/ptp.h"

#include <fmt/ranges.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include "tests/clock/plants.h"

namespace fabric::test {
namespace {

using Messages = std::vector<std::vector<std::uint8_t>>;

// All that a router with a source node sends in a little over a second.
Messages overhear(Network& network) {
  settle(network, 1s);
  Messages messages;
  network["west-red"].tap = [&](Bytes bytes) { messages.emplace_back(bytes.begin(), bytes.end()); };
  network.run(1100ms);
  network["west-red"].tap = nullptr;
  return messages;
}

std::string output_of(const std::string& command) {
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(command.c_str(), "r"), pclose);
  std::string output;
  for (int next = std::fgetc(pipe.get()); next != EOF; next = std::fgetc(pipe.get()))
    output += static_cast<char>(next);
  return output;
}

TEST(Ptp, TsharkDecodesEveryKindWithoutComplaint) {
  Network network(two_planes());
  const auto dump = std::filesystem::temp_directory_path() / fmt::format("fabric-ptp-{}.txt", getpid());
  {
    std::ofstream file(dump);
    for (const auto& message : overhear(network))
      file << fmt::format("0000 {:02x}\n", fmt::join(message, " "));
  }
  const std::string decoded = output_of(fmt::format(
      "text2pcap -q -u 319,319 '{}' - | tshark -r - -T fields -E separator=, -e ptp.v2.messagetype "
      "-e ptp.v2.messagelength -e ptp.v2.an.localstepsremoved -e _ws.expert -e _ws.malformed | sort -u",
      dump.string()));
  std::filesystem::remove(dump);
  EXPECT_EQ(decoded, "0x00,302,,,\n0x08,44,,,\n0x0b,250,1,,\n");
}

TEST(Ptp, MessagesReadBackAsWritten) {
  Network network(two_planes());
  for (const auto& message : overhear(network)) {
    const auto parsed = clock::ptp::parse(message);
    ASSERT_TRUE(parsed);
    clock::ptp::Buffer buffer;
    EXPECT_TRUE(
        std::ranges::equal(clock::ptp::write(parsed.value_or(clock::ptp::Message{}), buffer), message));
  }
}

TEST(Ptp, MalformedAndRepeatedMessagesChangeNothing) {
  Network network(two_planes());
  network.allowance = 16ms;
  Host& west = network["west"];
  const PortId port = network.way("west-red", "west").port;
  const auto deliver = [&](PortId to, Bytes bytes) {
    west.clock->on_message(west.local(), to, bytes, west.local());
  };
  std::uint64_t malformed = 0;
  for (const auto& message : overhear(network)) {
    for (std::size_t size = 0; size < message.size(); ++size, ++malformed)
      deliver(port, Bytes(message).first(size));
    deliver(1 - port, message);
    ++malformed;
    deliver(port, message);
  }
  EXPECT_EQ(west.counter("clock_messages_malformed"), malformed);
  expect_clean(network.run(2s));
}

}  // namespace
}  // namespace fabric::test
