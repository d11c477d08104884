#include <gmock/gmock.h>

#include <fstream>

#include "app/launch/edition.h"
#include "plant/load.h"

namespace fabric::launch {
namespace {

class LossBetweenHosts : public testing::Test {
 protected:
  LossBetweenHosts() {
    std::filesystem::create_directories(options.dir);
    write("0.01");
  }
  ~LossBetweenHosts() override { std::filesystem::remove_all(options.dir); }

  void write(std::string_view loss) const {
    std::ofstream(options.plant_file) << R"(registry = [{ name = "reg", host = "a" }]
      router = [{ name = "hub", host = "b" }]
      link = [{ a = "reg", b = "hub", loss = )"
                                      << loss << " }]";
  }

  const std::filesystem::path folder = testing::TempDir() + "/loss-between-hosts-" + std::to_string(getpid());
  const PlantOptions options{.plant_file = folder / "plant.toml", .dir = folder};
};

TEST_F(LossBetweenHosts, ANewPlantIsRefused) {
  EXPECT_THAT([&] { starting_edition(options, false); },
              testing::ThrowsMessage<PlantError>(testing::HasSubstr("allow_faults")));
}

TEST_F(LossBetweenHosts, OneThatHasRunStartsAgainButAnEditOfItDoesNot) {
  keep_edition(options.dir, load_plant(options.plant_file));
  EXPECT_EQ(starting_edition(options, false)->links.at(0).injected.a_to_b.loss, 0.01);
  write("0.02");
  EXPECT_THROW(starting_edition(options, false), PlantError);
}

}  // namespace
}  // namespace fabric::launch
