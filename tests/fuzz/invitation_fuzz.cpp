// Invitations, as typed and behind their checksum, and the rosters that hubs and replicas exchange.
#include <cassert>

#include "host/security/derive.h"
#include "host/security/roster.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fabric::security;
  const std::string text(as_text({data, size}));
  fabric::pb::Invitation invitation;
  invitation.set_host("truck");
  invitation.set_secret(std::string(kSecretBytes, 's'));
  invitation.add_lines()->set_dial(text);
  for (const std::string& typed : {text, "fabric-invitation-" + text, invitation_text(invitation)}) {
    try {
      assert(parse_invitation(typed).secret().size() == kSecretBytes);
    } catch (const std::invalid_argument&) {
      continue;
    }
  }
  if (fabric::pb::HostRoster told; told.ParseFromString(text)) {
    Roster roster;
    roster.merge(told);
    assert(!roster.merge(told));
  }
  return 0;
}
