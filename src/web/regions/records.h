// Lists of what the regions have stored, joined. The plant file says nothing of these, so a region that does
// not answer is named in kUnreachedHeader, and a list that lacks it is never passed off as whole.
#pragma once

#include "web/api/router.h"
#include "web/regions/answers.h"

namespace fabric::regions {

inline constexpr const char* kUnreachedHeader = "fabric-unreached";

// `answers` is by region, with this one's own among them. Each row gets its `region`.
using Join = web::Response (*)(const Plant&, const api::Call&, const Answers&);

web::Response join_rows(const Plant& plant, const api::Call& call, const Answers& answers);  // by region
web::Response join_history(const Plant& plant, const api::Call& call, const Answers& answers);
web::Response join_as_run(const Plant& plant, const api::Call& call, const Answers& answers);

// For one salvo of the history, or one saved salvo: from the region that has it.
web::Response join_one(const Plant& plant, const api::Call& call, const Answers& answers);

// A look-up or cancel of an id that spans no regions, or whose home cannot be reached.
web::Response join_salvos(const Plant& plant, const api::Call& call, const Answers& answers);

// A lock, an unlock or an acknowledgement, which each region has made for its own destinations. Those that
// were not asked have no error.
web::Response join_edits(const Plant& plant, const std::string& id, const Answers& answers);

// A change of a user.
web::Response join_changes(const Plant& plant, const api::Call& call, const Answers& answers);

inline constexpr const char* kNameIt = "give its folder as --dir, or its name as Fabric-Region";

}  // namespace fabric::regions
