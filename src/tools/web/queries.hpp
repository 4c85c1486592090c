#pragma once

// The requests that block. docs/openapi.yaml describes each.

#include "archive/reader/scan.hpp"
#include "web/query_pool.hpp"

namespace meridian::web {

bool may_search_for_model(const Request& request);  // Then get_model can take minutes.
void get_model(const Request& request, Answer& answer);
void get_names(const Request& request, Answer& answer);
void get_status(const Request& request, Answer& answer);

// Both throw Error for parameters that make no sense.
archive::SlotRange range_of(const Request& request);
archive::Query query_of(const Request& request);

void get_estimate_tables(const Request& request, Answer& answer);
void get_reading_tables(const Request& request, Answer& answer);
void get_estimates(const Request& request, Answer& answer);
void get_readings(const Request& request, Answer& answer);
void get_events(const Request& request, Answer& answer);
void get_trend(const Request& request, Answer& answer);
void get_completeness(const Request& request, Answer& answer);

std::int32_t bus_number(const Json& body, const char* name);
void get_changes(const Request& request, Answer& answer);
void post_change(const Request& request, Answer& answer);

}  // namespace meridian::web
