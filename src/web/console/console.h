// The server's side of the web console.
#pragma once

#include "web/console/site.h"

namespace fabric::console {

// The origins of the replicas' pages. Each replica accepts them all, so that a page can outlive its own.
std::vector<std::string> page_origins(const Plant& plant,
                                      const std::function<std::string(ProcessId)>& url_of);

// Answers under /console/. The handler is for the one thread that runs the site's context.
web::Handler with_endpoints(Site site, web::Handler next);

}  // namespace fabric::console
