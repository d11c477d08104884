// Replies that stay open: continued bodies and WebSockets. Private to this folder.
#pragma once

#include "web/http/message.h"
#include "web/http/service.h"

namespace fabric::http {

// Takes over the socket, on its strand.
void start_stream(const std::shared_ptr<Service>& service, Socket socket, Quota::Share place,
                  const BeastRequest& request, web::Response response);

}  // namespace fabric::http
