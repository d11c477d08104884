#include "web/api/known.h"

#include "web/http/error.h"

namespace fabric::api {

std::optional<web::Response> unless_known(const StatusSnapshot& status, std::span<const ProcessId> needed) {
  using enum registry::Standing;
  for (const ProcessId id : present(status.plant().processes)) {
    switch (status.standing(id)) {
      case known:
        break;
      case unconfirmed:
        return http::error_response(503, "this replica has no quorum, so its routes may be out of date");
      case estranged:
        return http::error_response(409, registry::kRoutesAreLost);
      case unadopted:
        if (status.age(id) <= timing::kContact)
          return http::error_response(503, "the nodes' routes are still being recovered; ask again");
        if (std::ranges::count(needed, id) == 0) break;
        return http::error_response(
            409, registry::describe_unadopted(status.plant().processes[id], "what it holds is not known"));
    }
  }
  return std::nullopt;
}

}  // namespace fabric::api
