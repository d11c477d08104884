// A plant with every kind of source and destination that routing by name must tell apart.
#pragma once

#include "plant/load.h"

namespace fabric::test {

inline const Plant& studio() {
  static const Plant plant = parse_plant(R"(
    house_rate = 50
    allowed_origins = ["https://panel.example"]
    formats.small = { width = 32, height = 18 }
    formats.mono = { channels = 1 }
    defaults.source = { node = "in", video = "small", audio = "mono", data = true }
    defaults.destination = { node = "out", video = "small", audio = "mono", data = true, link_offset = "40ms" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "{in,out,reg1,reg2,reg3}", b = "hub" }]
    source = [{ name = "cam{1..3}" }, { name = "mic", video = false, data = false }, { name = "stereo", audio2 = "mono" },
              { name = "{twin,TWIN}" }]
    destination = [{ name = "mon{1..3}" }, { name = "desk", video = false, data = false, audio2 = "mono" },
                   { name = "wall", audio = false, data = false }, { name = '<b>"odd"</b>' }]
  )");
  return plant;
}

}  // namespace fabric::test
