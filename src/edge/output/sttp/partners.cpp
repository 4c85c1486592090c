#include "output/sttp/partners.hpp"

#include <charconv>
#include <nlohmann/json.hpp>
#include <sstream>

#include "devices/sttp/partner_tls.hpp"
#include "output/choices.hpp"
#include "tables/csv_reader.hpp"
#include "tables/text.hpp"

namespace meridian::output {
namespace {

using nlohmann::json;

constexpr std::size_t askers_max = 16;
constexpr Duration health_patience = 1s;

template <class Number>
std::vector<Number> numbers_in(const tables::CsvReader& table, tables::Column column) {
  std::vector<Number> numbers;
  for (std::string_view rest = table.text(column); !rest.empty();) {
    const auto [end, failure] = std::from_chars(rest.begin(), rest.end(), numbers.emplace_back());
    if (failure != std::errc{} || numbers.back() < 1)
      table.fail_cell(column, "numbers with blanks between them");
    rest = tables::trim({end, rest.end()});
  }
  return numbers;
}

std::string state_of_partner(const json& partner) {
  if (partner["up"] != true) return "its stream is down: " + partner.value("error", "");
  const json subscribers = partner.value("subscribers", json::array());
  std::string text = subscribers.empty() ? "not connected; " : "";
  for (const json& subscriber : subscribers)
    text +=
        fmt::format("{} takes {} signals; ", subscriber.value("address", ""), subscriber.value("signals", 0));
  text += fmt::format("{} of its {} stations send", partner.value("/stations/sending"_json_pointer, 0),
                      partner.value("/stations/of"_json_pointer, 0));
  if (partner.contains("estimates"))
    text += partner["estimates"] == true ? ", and estimates flow" : ", and no estimates flow";
  if (!subscribers.empty()) return text;
  if (const std::string trouble = partner.value("last_trouble", ""); !trouble.empty()) text += "; " + trouble;
  const std::string failure = partner.value("last_failed_handshake", "");
  return failure.empty() ? text : fmt::format("{}; TLS failed with {}", text, failure);
}

}  // namespace

std::vector<Partner> read_partners(const site::Site& site) {
  const std::filesystem::path file = site.folder / "partners.csv";
  if (!exists(file)) return {};
  tables::CsvReader table(file, {"partner", "host", "port"});
  const tables::Column name = table.column("partner"), host = table.column("host"),
                       port = table.column("port"), status_port = table.column("status_port"),
                       stations = table.column("stations"), buses = table.column("buses"),
                       flows = table.column("flows"), least = table.column("status"),
                       rate = table.column("rate"), wait = table.column("wait_ms"),
                       signals = table.column("signals");
  const int site_rate = site.settings.rate.per_second;
  std::vector<Partner> partners;
  std::set<std::pair<std::string, int>> ports;
  while (table.next()) {
    if (!devices::is_partner_name(table.keyword(name)))
      table.fail_cell(name, "a name of letters, digits, - and _");
    if (std::ranges::count(partners, table.keyword(name), &Partner::name) > 0)
      table.fail("the partner {} is listed twice", table.text(name));
    if (!table.has(host)) table.fail_cell(host, "the machine that serves the stream");
    Partner& partner = partners.emplace_back(Partner{table.keyword(name), {std::string(table.text(host))}});
    partner.address.port = table.integer(port, 1, 65'534);
    partner.status_port =
        table.has(status_port) ? table.integer(status_port, 1, 65'535) : partner.address.port + 1;
    for (const int taken : {partner.address.port, partner.status_port}) {
      if (!ports.emplace(partner.address.host, taken).second)
        table.fail("port {} is taken twice: a stream also has a status_port, which by default is the next",
                   taken);
    }
    SttpStream::Contents& contents = partner.contents;
    contents.stations = numbers_in<StationId>(table, stations);
    contents.estimated.buses = numbers_in<std::int32_t>(table, buses);
    contents.estimated.flows = table.has(flows) && table.yes_no(flows);
    contents.frames_per_second =
        table.has(rate) ? static_cast<int>(table.integer(rate, 1, site_rate)) : site_rate;
    contents.wait = table.has(wait) ? table.integer(wait, 1, 10'000) * 1ms : 0ms;
    std::istringstream names{std::string(table.text(signals))};
    for (std::string one; std::getline(names >> std::ws, one, ',');) partner.signals.push_back(one);
    if (contents.stations.empty() && contents.estimated.buses.empty() && partner.signals.empty())
      table.fail("a partner needs stations, buses or signals");
    if (site_rate % contents.frames_per_second != 0)
      table.fail_cell(rate, fmt::format("a divisor of {}", site_rate));
    try {
      if (table.has(least)) contents.estimated.least_status = status_named(table.keyword(least));
    } catch (const Error& error) {
      table.fail("{}", error.what());
    }
  }
  return partners;
}

HealthPort::HealthPort(net::Loop& loop, const Partner& partner, const SttpStream& stream)
    : listener_(loop, net::listening_address(partner.address.host, partner.status_port),
                std::make_shared<net::Tls>(site::user_credential(*stream.site())),
                [this, &loop, &stream, name = partner.name](const net::ConnectionPtr& connection) {
                  const Identity& asker = connection->peer;
                  if (!is_user(asker.role) || stream.site()->revoked_serials.contains(asker.serial)) return;
                  if (askers_.size() == askers_max) askers_.pop_front();
                  json health = stream.health();
                  health["name"] = name;
                  askers_.emplace_back(loop, connection,
                                       net::Stream::Handlers{.on_bytes = [](ByteView) {},
                                                             .on_close = [](const std::string&) {}},
                                       net::Stream::Limits{});
                  askers_.back().send(
                      as_bytes(health.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)));
                }) {}

json partners_health(const site::Site& site, const net::TlsPtr& tls) {
  std::vector<Partner> partners;
  try {
    partners = read_partners(site);
  } catch (const Error& error) {
    return json::array({{{"name", "?"}, {"up", false}, {"error", error.what()}}});
  }
  if (partners.empty()) return json::array();

  net::Loop loop;
  std::vector<json> entries(partners.size());
  std::list<net::Stream> links;
  for (std::size_t index = 0; const Partner& partner : partners) {
    const auto settle = [&, &entry = entries[index++]](const json& answer) {
      if (entry.is_null()) entry = answer;
      if (std::ranges::none_of(entries, &json::is_null)) loop.stop();
    };
    const auto on_message = [&, settle, place = std::ssize(links)](ByteView message) {
      const json answer = json::parse(message, nullptr, false);
      const Identity& peer = std::next(links.begin(), place)->peer();
      if (!is_user(peer.role) || site.revoked_serials.contains(peer.serial) || !answer.contains("name") ||
          answer["name"] != partner.name)
        throw Malformed("something else answers at its status port");
      settle(answer);
    };
    links.emplace_back(
        loop, net::Address{partner.address.host, partner.status_port}, tls,
        net::Stream::Handlers{.on_message = on_message,
                              .on_close = [settle](const std::string& cause) { settle({{"error", cause}}); }},
        net::Stream::Limits{.message_bytes = 64 << 10});
  }
  net::Timer limit(loop, [&] { loop.stop(); });
  limit.start_in(health_patience);
  loop.run();
  for (std::size_t index = 0; const Partner& partner : partners) {
    json& entry = entries[index++];
    if (entry.is_null()) entry["error"] = "no answer";
    entry.update(
        {{"name", partner.name}, {"address", partner.address.text()}, {"up", !entry.contains("error")}});
  }
  return entries;
}

std::string describe_partners(const json& partners) {
  std::string text;
  for (const json& partner : partners)
    text += fmt::format("Partner {}: {}.\n", partner.value("name", ""),
                        tables::printable(state_of_partner(partner)));
  return text;
}

}  // namespace meridian::output
