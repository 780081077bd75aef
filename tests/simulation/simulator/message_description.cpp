#include "simulator/message_description.h"

#include <boost/core/demangle.hpp>

#include "protocol/overlay/messages.h"

namespace tgfs::simulation {
namespace {

template <typename Variant>
std::string get_alternative_name(const Variant& value) {
  const std::string name =
      std::visit([](const auto& held) { return boost::core::demangle(typeid(held).name()); }, value);
  return name.substr(name.rfind(':') + 1);
}

std::string describe_fields(const Message& message) {
  if (const auto* request = std::get_if<Request>(&message)) {
    const auto operation = decode_value<tgfs::Operation>(request->operation).value();
    return fmt::format("{}.{} {} {} targets={} proxy_depth={}", request->attempt.gather,
                       request->attempt.index, get_alternative_name(operation.body), operation.number,
                       format_range_list(request->targets), request->proxy_depth);
  }
  if (const auto* reply = std::get_if<Reply>(&message)) {
    return fmt::format("{}.{} covered={} unreachable={} declined={} silent={} late={}", reply->attempt.gather,
                       reply->attempt.index, format_range_list(reply->result.covered),
                       format_range_list(reply->result.unreachable), format_range_list(reply->declined),
                       format_range_list(reply->stragglers.silent),
                       format_range_list(reply->stragglers.late));
  }
  if (const auto* report = std::get_if<HealthReport>(&message)) {
    RangeSet faulty;
    for (const Fault& fault : report->faults) faulty |= fault.daemons;
    return fmt::format("up={} faults={}", format_range_list(report->up), format_range_list(faulty));
  }
  return {};
}

}  // namespace

std::string describe_message(std::string_view bytes) {
  const Message message = decode_value<Message>(bytes).value();
  return get_alternative_name(message) + " " + describe_fields(message);
}

}  // namespace tgfs::simulation
