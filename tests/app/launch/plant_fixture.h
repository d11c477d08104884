// A small plant, run by the real program in a folder of its own.
#pragma once

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/io.hpp>
#include <csignal>
#include <fstream>
#include <list>
#include <sstream>
#include <thread>
#include <utility>

#include "host/runtime/layout.h"
#include "plant/load.h"
#include "web/http/client.h"

namespace fabric {

namespace fs = std::filesystem;
using testing::HasSubstr;
using Words = std::vector<std::string>;

inline std::string contents(const fs::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

template <class Condition>
bool eventually(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + 90s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

class SmallPlant : public testing::Test {
 protected:
  SmallPlant() {
    fs::create_directories(folder);
    write_plant("");
  }

  ~SmallPlant() override {
    for (boost::process::child& child : children_) {
      if (child.running()) finish(child, SIGTERM);
    }
    if (HasFailure()) std::cerr << output();
    fs::remove_all(folder);
  }

  void write_plant(const std::string& first_lines) {
    std::ofstream(plant_file) << first_lines << '\n'
                              << contents(FABRIC_SOURCE_DIR "/tests/app/launch/small.toml");
  }

  boost::process::child& start(const Words& arguments) {
    FILE* log = std::fopen((folder / "output").c_str(), "ae");
    children_.emplace_back(FABRIC_PROGRAM, boost::process::args(arguments),
                           (boost::process::std_out & boost::process::std_err) > log);
    std::fclose(log);
    return children_.back();
  }

  // Returns the exit code. Signal 0 only waits.
  static int finish(boost::process::child& child, int signal = 0) {
    kill(child.id(), signal);
    child.wait();
    return child.exit_code();
  }

  boost::process::child& up(Words options = {}) {
    options.insert(options.begin(),
                   {"up", plant_file, "--dir", dir, "--base-port", std::to_string(base_port)});
    return start(options);
  }

  boost::process::child& play(Words options = {}) {
    boost::process::child& child = up(std::move(options));
    eventually([&] { return fs::exists(listing) || !child.running(); });
    if (!fs::exists(listing)) throw std::runtime_error("the plant did not start");
    processes = boost::json::parse(contents(listing)).at("processes").as_array();
    return child;
  }

  const boost::json::value& listed(std::string_view name) const {
    return *std::ranges::find_if(processes,
                                 [&](const auto& process) { return process.at("name").as_string() == name; });
  }
  pid_t pid_of(std::string_view name) const { return listed(name).at("pid").to_number<pid_t>(); }

  // Status 0 means no answer.
  web::Response ask(std::string_view name, web::Request request) const {
    http::BlockingClient client(listed(name).at("url").as_string(), access);
    return client.send(std::move(request), 20s).response.value_or(web::Response{.status = 0});
  }

  bool shows(const std::string& source) const {
    return eventually([&] {
      const web::Response response = ask("reg1", {"GET", "/api/v1/destinations"});
      if (response.status != 200) return false;
      const boost::json::value destination = boost::json::parse(response.body).at(0);
      return destination.at("status") == "live" && destination.at("active").at("video") == source.c_str();
    });
  }

  static web::Request take(const std::string& source) {
    static int taken = 0;
    const boost::json::object route{{"destination", "mon"}, {"source", source}};
    return {"POST", "/api/v1/salvos",
            serialize(boost::json::object{{"id", "take" + std::to_string(++taken)},
                                          {"routes", boost::json::array{route}}})};
  }

  // A slow machine may rightly have a take rejected, so this asks until one is accepted.
  bool switches_to(const std::string& source) const {
    return eventually([&] { return ask("reg1", take(source)).body.find("accepted") != std::string::npos; }) &&
           shows(source);
  }

  std::string output() const { return contents(folder / "output"); }

  const fs::path folder = fs::path(testing::TempDir()) / ("fabric launch " + std::to_string(getpid()));
  const fs::path plant_file = folder / "plant.toml";
  const fs::path dir = folder / "run";
  const fs::path listing = dir / "plant.json";
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/tests/app/launch/small.toml");
  const std::uint16_t base_port = runtime::find_base_port(plant);
  boost::json::array processes;
  http::Access access;

 private:
  std::list<boost::process::child> children_;
};

}  // namespace fabric
