// Options that several commands have.
#pragma once

#include "app/cli/command.h"
#include "app/cli/fire.h"
#include "app/cli/replicas.h"

namespace fabric::cli {

void declare_options(CLI::App& app, ClientOptions& options);
void declare_options(CLI::App& app, FireOptions& options);
void declare_route_options(CLI::App& app, FireOptions& options);  // all but when to cut
void declare_edit_options(CLI::App& app, FireOptions& options);   // the id and the plant

// Which rows of a list to show.
struct Selection {
  std::vector<std::string> names;
  std::vector<std::string> sites;
  std::vector<std::string> statuses;

  std::string query() const;

  // A name that was given in full and that none of `rows` has, unless a site or status could be the cause.
  std::optional<std::string> lacking_from(const boost::json::array& rows) const;
};

void declare_options(CLI::App& app, Selection& selection);

}  // namespace fabric::cli
