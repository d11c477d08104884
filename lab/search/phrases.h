// Events that several themes write.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

inline std::string at_ms(int time) { return fmt::format("at_ms = {}", time); }

inline void post(Pen& pen, const std::string& when, std::string_view path, const std::string& body) {
  pen.begin("request", when);
  pen.add(R"(method = "POST", path = "/api/v1/{}", body = {{ {} }})", path, body);
  pen.end();
}

inline void add_lock(Pen& pen, const std::string& when, std::string_view id, int monitor) {
  post(pen, when, "locks",
       fmt::format(R"(id = "{}", destinations = ["mon{}"], reason = "on air")", id, monitor));
}

// Leaves the line open.
inline void begin_take(Pen& pen, const std::string& when, int monitor) {
  pen.begin("salvo", when);
  pen.add(R"(id = "s{}", routes = [{{ destination = "mon{}", source = "cam{}" }}])", ++pen.salvos, monitor,
          pen.roll(1, 4));
}

// Destinations are dealt to the nodes in equal runs.
inline std::string node_of(int monitor) { return fmt::format("out{}", (monitor + 1) / 2); }

inline void add_cancel(Pen& pen, const std::string& when, int salvo) {
  pen.begin("cancel", when);
  pen.add("id = \"s{}\"", salvo);
  pen.end();
}

}  // namespace fabric::lab
