// `fabric credentials`: makes a plant's keys and tokens, and renews, replaces and revokes them.
#pragma once

namespace CLI {
class App;
}

namespace fabric::launch {

void add_credentials(CLI::App& app);

}  // namespace fabric::launch
