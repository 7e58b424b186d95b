#include <cstddef>
#include <cstdint>
#include <string>

#include "bench/advise/survey_model.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  if (const auto deployment = advise::model_survey(std::string(data, data + size), "input")) {
    for (const auto& [link_index, delay] : deployment->surveyed_delays) {
      require_invariant(delay <= deployment->scenario.links.at(link_index).get_lowest_delay());
    }
    for (const advise::Change change : advise::ChangeSet::make_full_set().list_changes()) {
      static_cast<void>(advise::apply_changes(*deployment, advise::ChangeSet{}.add_change(change)));
    }
  }
  return 0;
}
