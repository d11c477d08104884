// `book`, `rebook`, `unbook` and `bookings`.
#include <fmt/format.h>

#include <iostream>

#include "app/cli/options.h"
#include "app/cli/print.h"
#include "web/api/field.h"
#include "web/sheet/sheet.h"

namespace fabric::cli {
namespace {

// At most, from the command's reading of the time to the registry's.
constexpr Nanos kTimeToBook = 10s;

PlantTime time_in(const boost::json::value& row, std::string_view key) {
  return PlantTime{Nanos{api::read_time_ns(key, text_of(row, key))}};
}

std::string booking_path(const std::string& name) { return "/api/v1/bookings/" + percent_encoded(name); }

std::string to_the_second(const boost::json::value& row, std::string_view key) {
  const std::string time = clock_time(text_of(row, key));
  return time.substr(0, time.find('.'));
}

std::string describe_step(const boost::json::value& step) {
  const std::string reason = text_of(step, "reason");
  const std::string time = clock_time(text_of(step, "time"));
  return text_of(step, "state") + (time.empty() ? "" : " at " + time) +
         (reason.empty() ? "" : " (" + reason + ")");
}

void print_bookings(const boost::json::array& rows) {
  std::vector<Cells> table{{"NAME", "OWNER", "START", "END", "STATUS", "ROUTES", "NOTE"}};
  for (const boost::json::value& row : rows) {
    const boost::json::array& routes = row.at("routes").as_array();
    std::string note = text_of(row, "trouble");
    if (note.empty() && !text_of(row, "cancelled").empty())
      note =
          fmt::format("cancelled at {} by {}", to_the_second(row, "cancelled"), text_of(row, "cancelled_by"));
    table.push_back({text_of(row, "name"), text_of(row, "owner"), to_the_second(row, "start"),
                     to_the_second(row, "end"), text_of(row, "status"), std::to_string(routes.size()),
                     note.empty() ? text_of(row, "description") : note});
  }
  print_table(table);
}

template <bool kIsNew>
struct Book {
  void declare(CLI::App& app) {
    app.add_option("name", name, "The booking's name")->required();
    auto* listed = app.add_option("route", routes, "Each route")->type_name("DESTINATION=SOURCE");
    app.add_option("--file", file, "Or a CSV sheet or JSON list of routes")
        ->type_name("FILE")
        ->excludes(listed);
    app.add_option("--start", start,
                   kIsNew ? "Such as '2027-03-01 14:00' or 'tomorrow 14:00' (now)" : "A new start")
        ->type_name("TIME");
    app.add_option("--end", end, "The same, or a time of day or a length (2h) after the start")
        ->type_name("TIME")
        ->required(kIsNew);
    app.add_option("--then", then, "The source that follows it, or (none) to disconnect, as by default")
        ->type_name("SOURCE");
    app.add_option("--description", description, "What it is for");
    app.add_flag("--dry-run", options.dry_run, "Check it and change nothing");
    if (!kIsNew)
      app.add_flag("--override", options.override_locks, "Even if it is someone else's; it becomes yours");
    declare_edit_options(app, options);
  }

  boost::json::array listed_routes() const {
    boost::json::array list;
    for (const std::string& route : routes) {
      const std::size_t equals = route.find('=');
      if (equals == std::string::npos)
        throw Failure(Exit::usage, fmt::format("write DESTINATION=SOURCE, not \"{}\"", route));
      list.push_back({{"destination", route.substr(0, equals)}, {"source", route.substr(equals + 1)}});
    }
    return list;
  }

  void add_times(Replicas& replicas, boost::json::object& terms) const {
    PlantTime from = replicas.start().time;
    if (!start.empty() && start != "now") from = coming_time(replicas, "--start", start);
    if (start.empty() && !kIsNew) from = time_in(replicas.read_confirmed(booking_path(name)), "start");
    if (!start.empty() && !(kIsNew && start == "now")) terms["start"] = for_the_api(from);
    if (!end.empty()) terms["end"] = for_the_api(coming_time(replicas, "--end", end, from));
  }

  // A time such as "1h" means another instant when the command is run again. So a resend takes the booking's
  // own times, wherever the words meant about those when the id was first used.
  bool take_times_on_record(Replicas& replicas, boost::json::object& terms) const {
    const Answer first = replicas.ask("GET", "/api/v1/salvos/" + percent_encoded(options.id));
    const Answer booked = replicas.ask("GET", booking_path(name));
    if (first.status >= 500 || booked.status >= 500)
      throw Failure(Exit::unknown, "the id is on record, but could not be looked up");
    if (text_of(first.body, "asked").empty() || text_of(booked.body, "end").empty()) return false;
    const PlantTime asked = time_in(first.body, "asked");
    const auto take = [&](const std::string& key, const std::string& given, PlantTime from) {
      if (!terms.contains(key)) return;
      const PlantTime meant = given == "now" ? from : coming_time(replicas, "--" + key, given, from);
      if (abs(meant - time_in(booked.body, key)) <= kTimeToBook) terms[key] = text_of(booked.body, key);
    };
    take("start", start, asked);
    take("end", end, time_in(booked.body, "start"));
    return true;
  }

  Exit run() const {
    if (kIsNew && routes.empty() && file.empty())
      throw Failure(Exit::usage, "give routes, such as pgm=cam1, or --file");
    boost::json::object terms{{"new", kIsNew}};
    if (!routes.empty()) terms["routes"] = listed_routes();
    if (!file.empty()) terms["routes"] = read_salvo_file(file, options.client).salvo["routes"];
    if (then) terms["then"] = *then == sheet::kNothing ? boost::json::value() : boost::json::value(*then);
    if (description) terms["description"] = *description;
    Replicas replicas(options.client);
    add_times(replicas, terms);
    Answer answer = ask_change(replicas, "PUT", booking_path(name), terms, options);
    if (text_of(answer.body, "refusal") == "id_reused" && take_times_on_record(replicas, terms)) {
      answer = ask_change(replicas, "PUT", booking_path(name), std::move(terms), options);
      answer.in_doubt |= answer.status >= 500;  // it is on record, whatever this replica can do now
    }
    return report_salvo(std::move(answer), options.client.json);
  }

  std::string name;
  std::vector<std::string> routes;
  std::string file;
  std::string start;
  std::string end;
  std::optional<std::string> then;
  std::optional<std::string> description;
  FireOptions options;
};

struct Unbook {
  void declare(CLI::App& app) {
    app.add_option("name", name, "The booking's name")->required();
    app.add_flag("--override", options.override_locks, "Even if it is someone else's");
    declare_edit_options(app, options);
  }

  Exit run() const { return send_change("DELETE", booking_path(name), {}, options); }

  std::string name;
  FireOptions options;
};

struct ListBookings {
  void declare(CLI::App& app) {
    auto* one = app.add_option("name", name, "Show what becomes of each route of this one");
    app.add_option("--since", since, "Those that end after this date and time, or this long ago (24h)")
        ->type_name("TIME")
        ->excludes(one);
    app.add_option("--until", until, "Those that start before this date and time, or within so long")
        ->type_name("TIME")
        ->excludes(one);
    app.add_flag("--check", check, "Exit 8 if one that has yet to end is in trouble");
    declare_options(app, client);
  }

  static void print_routes(const boost::json::value& booking) {
    std::vector<Cells> table{{"DESTINATION", "SOURCES", "START", "END"}};
    for (const boost::json::value& route : booking.at("routes").as_array())
      table.push_back({text_of(route, "destination"), describe_route(route.at("levels")),
                       describe_step(route.at("start")), describe_step(route.at("end"))});
    std::cout << '\n';
    print_table(table);
    if (const std::string then = text_of(booking, "then"); !then.empty())
      std::cout << "then " << printable_line(then) << '\n';
  }

  Exit run() const {
    Replicas replicas(client);
    std::string target = booking_path(name);
    if (name.empty()) target = "/api/v1/bookings?since=" + past_time(replicas, "--since", since);
    if (!until.empty()) target += "&until=" + for_the_api(coming_time(replicas, "--until", until));
    const boost::json::value found = replicas.read_confirmed(target, Exit::not_found);
    boost::json::array rows;
    name.empty() ? void(rows = found.as_array()) : rows.push_back(found);
    client.json ? print_json(found) : print_bookings(rows);
    if (!client.json && !name.empty()) print_routes(found);
    const auto is_in_trouble = [](const boost::json::value& row) {
      const std::string status = text_of(row, "status");
      return status != "ended" && status != "missed" && status != "cancelled" &&
             !text_of(row, "trouble").empty();
    };
    return check && std::ranges::any_of(rows, is_in_trouble) ? Exit::unhealthy : all_printed();
  }

  std::string name;
  std::string since = "24h";
  std::string until;
  bool check = false;
  ClientOptions client;
};

}  // namespace

void add_bookings(Commands& commands) {
  commands.add<Book<true>>(
      "book", "Book routes, and the capacity for them, from a start to an end",
      "  fabric book early mon1=cam2 --start 'tomorrow 12:00' --end 14:30 --dir run\n"
      "  fabric book late --file examples/salvo.csv --start 'tomorrow 15:00' --end 2h --dir run");
  commands.add<Book<false>>("rebook", "Change a booking; what you leave out stays",
                            "  fabric rebook early --end 15:00 --dir run");
  commands.add<ListBookings>("bookings", "List the bookings, or show one",
                             "  fabric bookings --dir run\n"
                             "  fabric bookings early --dir run");
  commands.add<Unbook>("unbook", "Cancel a booking, or end it now", "  fabric unbook early --dir run");
}

}  // namespace fabric::cli
