// Asks some daemons whether they have lost the front end too. So a standby that is itself cut off does not
// take the session from a healthy primary when it returns. No promise depends on the answer.
#pragma once

#include "protocol/overlay/messages.h"

namespace tgfs {

class WitnessPoll {
 public:
  explicit WitnessPoll(Environment& environment) : environment_(environment) {}

  // Ends the poll, if one is running. The reserve is asked only if no other witness answers.
  void set_witnesses(const std::vector<std::string>& addresses,
                     const std::vector<std::string>& reserve_addresses = {});
  // Starts or continues the poll. The caller repeats this at an interval far below a second.
  void send_queries();
  void end_poll();
  // Both ignore a link that is not that of a witness.
  void handle_report(LinkId link, const ContactReport& report);
  void handle_link_closed(LinkId link);
  // Whether most witnesses have lost the front end. After a while it suffices that all those that answer
  // have.
  bool is_loss_confirmed() const;

 private:
  struct Witness {
    std::string address;
    bool is_reserve = false;
    LinkId link = kNoLink;
    std::optional<TimePoint> connect_time;
    std::optional<TimePoint> report_time;
    bool has_lost_contact = false;
  };

  struct Votes {
    size_t witness_count = 0;
    size_t report_count = 0;
    size_t loss_count = 0;
  };

  Votes count_votes(bool is_reserve) const;

  Environment& environment_;
  std::vector<Witness> witnesses_;
  std::optional<TimePoint> start_time_;
};

}  // namespace tgfs
