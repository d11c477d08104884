// One client's requests and replies. Private to this folder.
#pragma once

#include "web/http/service.h"

namespace fabric::http {

void serve(const std::shared_ptr<Service>& service, TcpSocket socket);

}  // namespace fabric::http
