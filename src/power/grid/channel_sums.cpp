#include "grid/channel_sums.hpp"

#include "grid/base_values.hpp"
#include "tables/text.hpp"

namespace meridian::grid {
namespace {

std::size_t next_sign(std::string_view text, std::string_view before) {
  return std::min(text.find(std::string(before) + " + "), text.find(std::string(before) + " - "));
}

}  // namespace

std::vector<Term> parse_sum(std::string_view text) {
  std::vector<Term> terms;
  while (!text.empty()) {
    const bool subtracted = text.starts_with('-');
    if (subtracted || text.starts_with('+')) text = tables::trim(text.substr(1));
    const bool in_brackets = text.starts_with('(');
    const std::size_t end =
        std::min(next_sign(text, in_brackets ? ")" : ""), text.size()) + (in_brackets ? 1 : 0);
    std::string_view name = text.substr(0, end);
    text = tables::trim(text.substr(name.size()));
    if (in_brackets && !name.ends_with(')')) return {};
    name = tables::trim(in_brackets ? name.substr(1, name.size() - 2) : name);
    if (name.empty() || terms.size() == terms_max || std::ranges::count(terms, name, &Term::name) > 0)
      return {};
    terms.push_back({std::string(name), subtracted});
  }
  return terms.size() > 1 ? terms : std::vector<Term>{};
}

std::string format_sum(const std::vector<Term>& terms) {
  std::string text;
  for (const auto& [name, subtracted] : terms) {
    text += text.empty() ? (subtracted ? "-" : "") : (subtracted ? " - " : " + ");
    text += name.find_first_of("+-(") == std::string::npos ? name : '(' + name + ')';
  }
  return text;
}

double default_sigma_of_sum_pu(const Network& network, const Channel& channel) {
  constexpr double through_amperes = 1000;
  const double through_pu = through_amperes / base_values_of(network, channel.bus).amperes;
  return std::hypot(Channel{}.sigma_pu, channel.sigma_rel * through_pu) * std::sqrt(channel.terms.size());
}

}  // namespace meridian::grid
