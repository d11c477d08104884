#include "web/http/error.h"

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>

namespace fabric::http {

web::Response error_response(int status, std::string_view cause) {
  return {.status = status, .body = boost::json::serialize(boost::json::object{{"error", cause}}) + '\n'};
}

}  // namespace fabric::http
