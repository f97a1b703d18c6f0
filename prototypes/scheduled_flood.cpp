#include "base.hpp"
using Us = std::int64_t;
constexpr Us NEVER = 1LL << 60;
constexpr int NONE = -1;
enum Kind { UP, RELAY, REQUEST, REPLY };
struct Lnk {
  int id;
  int q;
  bool retiring;
};
struct Msg {
  std::uint32_t token = 0;
  Kind kind;
  int sender, cycle, target = NONE, mask = 0, cover = 2, seq = 0, power = 0;
  int invite = NONE, pass = 0, depth = 99, root = NONE;
  bool retiring = false, unechoed = false, is_block = false, is_relay = false, more = false,
       has_links = false, rumor = false;
  std::vector<std::array<int, 3>> acks;
  std::vector<Lnk> links;
  std::vector<StepEntry> steps;
  std::vector<AnchorEntry> anchors;
  std::vector<NeedEntry> needs;
};
Msg store[1 << 13];
std::uint32_t counter = 0;
struct Nb {
  bool retiring = false;
  int uplink = -99;
  float margin = 0;
  int heard = -99;
  signed char cover = 2, uncarried = 0, peer = -1;
  bool relay = false;
};
struct Peer {
  std::vector<std::array<int, 2>> suspects;
  int mask = 0, judged = 0, depth = 99, root = NONE, id = NONE, first = 0, seq = 0,
      links_cycle = -99;
  Us frame = 0;
  std::uint32_t reach = 0;
  std::vector<Lnk> links;
};
struct Sub {
  int seen = -1, echo = -1, lacked = -1;
  std::uint32_t has = 0, probable = 0;
  Us learned = 0, sent = 0;
  std::uint8_t tries = 0, copies = 0;
  int asked = -99;
};
constexpr int MP = 32;
std::vector<std::map<int, int>> keys(8192);  // side table standing in for a track attribute
struct N : Node {
  Context cx;
  GnssClock clock;
  SubjectTable table;
  MapView view;
  SampleFilter filter;
  Observation obs;
  const Schedule& S;
  int me, n, round_s, shards;
  std::vector<Nb> nb;
  std::vector<Sub> sub;
  std::array<Peer, MP> peers;
  int cycle = -1, boot_cycle = -1, seq = 0, changed = -99, join_count = 0, leave_count = 0,
      heard_join = -99, heard_leave = -99, links_cycle = -99, needs_cycle = -99, unechoed = 0,
      next_request = 0, backoff = 0;
  bool relay = false, listening = false, links_changed = false;
  std::vector<int> rivals;
  std::vector<Us> slots;
  size_t slot_i = 0;
  Us slot_us = 0;
  Us t0 = 0, tc = 0, tend = 0, tick = NEVER, busy = 0, now = 0, off = 0, at_uplink = NEVER,
     at_cycle = NEVER, at_slot = NEVER, at_request = NEVER, at_reply = NEVER;
  int reply_power = 0;
  N(const Provisioning& p, const Settings& s, Platform& h)
      : cx(p, s, h),
        clock(cx.provisioning),
        table(cx),
        view(cx, clock, table),
        filter(cx),
        S(cx.schedule),
        me(p.radio_id),
        n(p.radio_count),
        round_s(S.get_round_s()),
        shards(S.get_shard_count()),
        nb(n),
        sub(n) {}
  Us rnd(double ms) { return Us(cx.draw_share() * ms * 1000); }
  Us air(int b) const { return get_airtime_us(cx.provisioning.radio, b); }
  int bytes_in(Us t) { return int(t * cx.provisioning.radio.bitrate_bps / 8e6) - 7; }
  void handle_boot(LocalTimeUs t) override { all[me] = this; }
  void handle_gnss_sample(LocalTimeUs t, const GnssSample& s, bool ab) override {
    auto u = clock.update(s);
    if (u == GnssClock::Update::refused) return;
    off = clock.get_time_us(t) - t;
    now = t + off;
    int ts = s.unix_time_s - cx.provisioning.incident_start_unix_s;
    if (!listening) {
      listening = true;
      cx.platform.set_listening(true);
    }
    g_now = ts;
    tick = ts * 1000000LL + 993000;
    if (filter.add_sample(ts, s, ab) && ts % S.get_cycle_s() == 0) {
      obs = filter.get_observation();
      int c = ts / S.get_cycle_s();
      if (S.get_shard(me) == c % shards)
        at_uplink =
            S.get_uplink_slot(c, me).start_us - 1200 - S.get_overhang_us(S.get_uplink_slot(c, me));
      at_cycle = S.get_slot(c, SlotKind::relay, 0).start_us;
      cycle = c;
      if (boot_cycle < 0) boot_cycle = c;
      at_slot = at_request = at_reply = NEVER;
    }
  }
  void handle_sync_result(LocalTimeUs, bool d) override { view.finish_commit(d); }
  void handle_emergency(LocalTimeUs, bool) override {}
  void get_view(LocalTimeUs t, std::span<MapEntry> e) const override { view.get_view(t, e); }
  bool is_relay() const override { return relay; }
  LocalTimeUs get_next_timeout() const override {
    Us t = std::min({tick, at_uplink, at_cycle, at_slot, at_request, at_reply});
    return t == NEVER ? no_timeout : std::max(t, now) - off;
  }
  LocalTimeUs get_earliest_channel_access(LocalTimeUs t) const override {
    Us a = std::min({at_uplink, at_cycle, at_slot, at_request, at_reply});
    if (t + off < tend) a = std::min(a, tc);
    return std::max(t, a - off);
  }
  ItemMask& Q(int s, Queue q) { return table[s].get_queued(q); }
  ItemMask usable(int s) {
    auto& x = table[s];
    ItemMask m = x.track.confirmed_time_s >= 0 ? anchor_bit : 0;
    for (int k = 0; k < log_depth; ++k)
      if ((x.logged >> k & 1) && x.log_time_s - k * round_s <= x.track.confirmed_time_s)
        m |= 1 << k;
    return m;
  }
  int last_time(int s) { return S.get_last_cycle(S.get_shard(s), cycle) * S.get_cycle_s(); }
  int cyc(double s) { return std::ceil(s / S.get_cycle_s()); }
  // ---- election
  bool good(int p, double db) { return nb[p].margin >= db && nb[p].heard >= cycle - 2 * shards; }
  std::vector<int> good_peers(double db) {
    std::vector<int> v;
    for (auto& p : peers)
      if (p.id != NONE && nb[p.id].margin >= db && nb[p.id].heard >= cycle - O(ptime, 2))
        v.push_back(p.id);
    return v;
  }
  int quality(int o) {
    if (obs.motion || (table[o].track.motion && nb[o].relay)) return 0;
    return (nb[o].margin >= O(t1, 3)) + (nb[o].margin >= O(t2, 7));
  }
  bool strict = false;
  int groups(const std::vector<int>& ids, int need) {
    std::map<int, int> par;
    auto root = [&](int i) {
      while (par.count(i)) i = par[i];
      return i;
    };
    for (auto& p : peers)
      if (p.id != NONE && nb[p.id].heard >= cycle - 3 && !(strict && nb[p.id].retiring))
        for (auto& l : p.links)
          if (l.id != me && !(strict && (nb[l.id].retiring || l.retiring)) && l.q >= need &&
              (nb[l.id].relay || nb[l.id].heard < p.links_cycle)) {
            int a = root(p.id), b = root(l.id);
            if (a != b) par[a] = b;
          }
    std::vector<int> r;
    for (int i : ids) r.push_back(root(i));
    std::sort(r.begin(), r.end());
    return std::unique(r.begin(), r.end()) - r.begin();
  }
  void drop_peer(int id) {
    int k = nb[id].peer;
    nb[id].relay = false;
    if (k < 0) return;
    peers[k] = {};
    nb[id].peer = -1;
    links_changed = true;
  }
  int retire_cycle = -1, last_heard = -99, silent_cycle = -99, links_hash = 0;
  const char* reason = nullptr;
  int partner = NONE, invite = NONE, invite_cycle = -99, invited = -99;
  void elect(bool may) {
    double J = -9;
    auto gp = good_peers(J);
    if (cycle > boot_cycle && last_heard < cycle - 1) silent_cycle = cycle;
    if (cycle > boot_cycle + shards && silent_cycle >= cycle - shards) {
      join_count = leave_count = 0;
      return;
    }
    if (!relay) {
      int unc = 0, unc2 = 0, low = 0;
      float um = -99;
      for (int o = 0; o < n; ++o)
        if (good(o, J)) {
          low += nb[o].cover < 2 && !nb[o].relay;
          int t = nb[o].uplink * S.get_cycle_s();
          if (nb[o].margin < O(far, 22) && nb[o].uplink >= cycle - shards && sub[o].seen < t &&
              nb[o].uncarried >= (nb[o].uplink <= cycle - O(uage, 2) ? 1 : 2) &&
              cycle >= boot_cycle + 2 * shards) {
            ++unc;
            unc2 += nb[o].uncarried >= O(unc, 3);
            float v = nb[o].margin + 3 * nb[o].relay - 5 * is_driving(table[o].track.motion) +
                      3 * std::min<int>(nb[o].uncarried, 2);
            if (v > um) um = v, partner = o;
          }
        }
      int wait = 99;
      reason = nullptr;
      auto offer = [&](const char* r, int w) {
        if (w < wait) wait = w, reason = r;
      };
      if (gp.empty()) offer("jcover", cycle < boot_cycle + shards ? 0 : O(cwait, 1));
      auto st = gp;
      std::erase_if(st, [&](int o) {
        return peers[nb[o].peer].links_cycle < 0 || peers[nb[o].peer].first > cycle - 1;
      });
      std::sort(st.begin(), st.end(), [&](int a, int b) { return nb[a].margin > nb[b].margin; });
      for (int lv = 0; lv <= O(levels, 2) && !(lv && obs.motion); ++lv) {
        std::vector<int> v;
        for (int o : st) {
          if (lv &&
              (table[o].track.motion || nb[o].margin < (lv == 1 ? O(t1, 3) : O(t2, 7)) + O(hys, 3)))
            continue;
          v.push_back(o);
          if (v.size() > 1 && groups(v, lv) > 1) {
            float q = nb[o].margin;
            offer(lv ? "jweak" : "jsplit",
                  O(jwait, 1) + lv * O(lvw, 1) + (q < O(q1, 4)) + (q < O(q2, 9)));
            break;
          }
        }
      }
      int fars = 0;
      for (int o = 0; o < n; ++o)
        fars += nb[o].uplink >= cycle - shards && nb[o].margin < O(far, 22);
      if (unc >= std::max(1.0, std::min(O(umany, 3), fars * 0.5)) || unc2)
        offer("jgap", O(gwait, 1) + (um < O(q1, 4)) + (um < O(q2, 9)));
      if (gp.size() < 2 && low >= O(low, 10) && cycle >= boot_cycle + shards) offer("jsecond", 2);
      if (!may) {
        join_count = reason ? join_count + 1 : 0;
        return;
      }
      wait += O(await, 2) * (obs.motion > 0);
      if (reason && join_count >= wait &&
          heard_join < cycle - (!strcmp(reason, "jgap") ? O(gquiet, 2) : O(jquiet, 1)) &&
          (cycle >= boot_cycle + shards || !obs.motion)) {
        count(reason), set_relay(true);
        if (!strcmp(reason, "jgap")) invite = partner, invite_cycle = cycle;
      }
      return;
    }
    strict = true;
    auto gl = good_peers(O(leave, 4));
    std::erase_if(gl, [&](int o) { return nb[o].retiring || table[o].track.motion; });
    bool red = !gl.empty();
    int dep = 0, ret = 0;
    for (int o : gp) ret += nb[o].retiring;
    for (int lv = 0; lv <= O(levels, 2) && red; ++lv) {
      auto v = gp;
      std::erase_if(v, [&](int o) { return quality(o) < lv; });
      red = groups(v, lv) <= 1;
    }
    strict = false;
    for (int o = 0; o < n && red; ++o)
      if (good(o, J) && !nb[o].relay) {
        red = nb[o].cover > 1 || nb[o].heard < changed;
        dep += nb[o].cover <= 2;
      }
    red &= dep < O(dep, 8) || obs.motion;
    if (!red) {
      retire_cycle = -1;
      leave_count = 0;
      return;
    }
    if (!may) {
      ++leave_count;
      if (retire_cycle < 0 && !ret && leave_count >= O(lwait, 2) && cycle - changed >= cyc(20) &&
          cx.draw_index(2))
        retire_cycle = cycle;
      return;
    }
    if (retire_cycle >= 0 && cycle - retire_cycle >= O(retire, 2)) {
      retire_cycle = -1;
      set_relay(false);
    }
  }
  void set_relay(bool r) {
    if (O(te, 0)) {
      fprintf(stderr, "%d %s %d (%d,%d)%s %s inv%d |", int(now / 1000000), r ? "JOIN " : "leave",
              me, obs.position.east_cm / 100, obs.position.north_cm / 100, obs.motion ? "A" : "",
              r && reason ? reason : "", partner);
      for (int o : good_peers(-9)) {
        fprintf(stderr, " %d:%.0f[", o, nb[o].margin);
        for (auto& l : peers[nb[o].peer].links) fprintf(stderr, "%d/%d ", l.id, l.q);
        fprintf(stderr, "]");
      }
      fputs("\n", stderr);
    }
    relay = r;
    changed = cycle;
    join_count = leave_count = 0;
    links_changed = true;
    for (int s = 0; s < n; ++s) {
      auto& x = table[s];
      Q(s, Queue::repair) = 0;
      x.late = 0;
      if (r) {
        ItemMask m = 0;
        for (int k = 0; k < log_depth; ++k)
          if (x.log_time_s - k * round_s > sub[s].echo && (x.logged >> k & 1)) m |= 1 << k;
        if (x.track.confirmed_time_s > sub[s].echo &&
            x.track.confirmed_time_s >= last_time(s) - round_s)
          Q(s, Queue::spread) =
              sub[s].echo < x.track.confirmed_time_s - 3 * round_s || !m ? anchor_bit : m;
        else
          Q(s, Queue::spread) = 0;
        sub[s].learned = now;
      }
    }
  }
  // ---- cycle
  std::uint64_t prio(int r, int k) { return mix_bits(r + 8192ULL * (cycle * 1000ULL + k)); }
  std::vector<int> passes;
  std::vector<Us> ends;
  int depth = 99, root = NONE, my_key = 0, key_count = 0, sent_cycle = -1;
  static inline std::vector<N*> all = std::vector<N*>(8192);
  static inline std::vector<int> gkey = std::vector<int>(8192), gcomp = gkey;
  static inline int gcycle = -1;
  void ideal_keys() {
    if (gcycle >= cycle) return;
    gcycle = cycle;
    std::vector<int> r;
    for (int o = 0; o < n; ++o) {
      gkey[o] = 0;
      if (all[o] && all[o]->relay) r.push_back(o);
    }
    auto bfs = [&](int a) {
      std::map<int, int> d{{a, 0}};
      for (int it = 0; it < 30; ++it)
        for (int u : r)
          if (d.count(u))
            for (int v : r)
              if (all[u]->nb[v].peer >= 0 && all[u]->nb[v].heard >= cycle - 3 &&
                  all[u]->nb[v].margin >= -9) {
                int c = d[u] + (all[u]->nb[v].margin >= 4 ? 2 : 3);
                if (!d.count(v) || d[v] > c) d[v] = c;
              }
      return d;
    };
    for (int a : r)
      if (!gkey[a]) {
        auto comp = bfs(a);
        if (comp.size() > 1) count("comps");
        int be = 999, br = a;
        for (auto [u, _] : comp) {
          int e = 0;
          auto d = bfs(u);
          for (auto [v, x] : d) e = std::max(e, x);
          if (d.size() < comp.size()) e += 50;
          if (e < be) be = e, br = u;
        }
        for (auto [v, x] : bfs(br))
          if (!gkey[v]) gkey[v] = x + 1, gcomp[v] = br;
        if (!gkey[a]) gkey[a] = 1, gcomp[a] = a;
      }
  }
  double sc() { return (25 + S.get_shard_size(0) * 0.56) / 100; }
  int key_of(int o) {
    if (O(ideal, 0)) {
      ideal_keys();
      return gkey[o];
    }
    int t =
        std::min<int>(table[o].track.confirmed_time_s, (cycle - O(kdelay, 2)) * S.get_cycle_s());
    auto i = keys[o].upper_bound(t);
    return i == keys[o].begin() ? 0 : std::prev(i)->second;
  }
  void publish_key() {
    int k = !relay       ? 0
            : O(xkey, 0) ? 2 + (obs.position.east_cm + 1000000) / 20000
            : depth < 99 ? depth + 1
            : my_key     ? std::max(my_key, 2)
                         : 50;
    if (relay && !my_key && !O(xkey, 0)) {
      k = 50;
      for (auto& p : peers)
        if (p.id != NONE && nb[p.id].margin >= 2) k = std::min(k, p.depth + 3);
    }
    if (k != my_key && (!k || !my_key || k == 1 || my_key == 1 || ++key_count >= O(kwait, 2) ||
                        std::abs(k - my_key) > 2)) {
      keys[me][obs.time_s] = my_key = k;
    }
    if (k == my_key) key_count = 0;
  }
  void start_cycle() {
    t0 = now + 1500;
    tend = (cycle + 1) * S.get_cycle_s() * 1000000LL - 2000;
    tc = tend - O(cont, 350) * 1000;
    for (auto& p : peers)
      if (p.id != NONE && nb[p.id].heard < cycle - 4) drop_peer(p.id);
    elect(false);
    if (!relay) {
      at_request = tc + rnd((tend - tc) / 1000.0 * 0.8);
      return;
    }
    count("relays");
    std::vector<double> d;
    for (int o = 0; o < n; ++o)
      if (good(o, -9) && table[o].track.confirmed_time_s >= 0)
        d.push_back(get_distance_cm(get_cell_center(table[o].track.cell), obs.position) / 100.0);
    std::sort(d.begin(), d.end());
    double reach = d.empty() ? 0 : d[(d.size() - 1) * O(pct, 0.9)];
    rivals.clear();
    for (int o = 0; o < n; ++o)
      if (o != me && (nb[o].peer >= 0 ||
                      (table[o].track.attributes.sparseness &&
                       table[o].track.confirmed_time_s >= last_time(o) - O(rlive, 3) * round_s &&
                       get_distance_cm(get_cell_center(table[o].track.cell), obs.position) / 100.0 <
                           O(reuse, 1.8) * reach)))
        rivals.push_back(o);
    for (auto& p : peers)
      if (p.id != NONE)
        for (auto& l : p.links)
          if (l.id != me && std::find(rivals.begin(), rivals.end(), l.id) == rivals.end())
            rivals.push_back(l.id);
    count("rivals", rivals.size());
    slot_us =
        air(std::min<int>(O(slotb, 110) * sc(), cx.provisioning.radio.max_payload_bytes)) + 1200;
    slots.clear();
    passes.clear();
    ends.clear();
    int T = cycle * S.get_cycle_s(), mine = key_of(me), R = 0, rank = 0;
    root = NONE;
    double cxm = 0, cym = 0, cn = 0, bd = 1e18;
    for (int o = 0; o < n; ++o)
      if (table[o].track.confirmed_time_s > T - O(klive, 50)) {
        auto p = get_cell_center(table[o].track.cell);
        cxm += p.east_cm, cym += p.north_cm, ++cn;
      }
    for (int o = 0; o < n; ++o)
      if (O(ideal, 0) ? gcomp[o] == gcomp[me] : table[o].track.confirmed_time_s > T - O(klive, 50))
        if (int k = key_of(o)) {
          ++R;
          rank += std::pair(k, o) > std::pair(mine, me);
          if (k == 1) root = root == NONE ? o : root;
        }
    // The root is the lowest-numbered relay with key 1. Without one, the relay nearest the centroid
    // takes key 1.
    if (root == NONE || O(recenter, 0)) {
      for (int o = 0; o < n; ++o)
        if (table[o].track.confirmed_time_s > T - O(klive, 50) && key_of(o) &&
            !table[o].track.motion) {
          auto p = get_cell_center(table[o].track.cell);
          double d =
              std::hypot(p.east_cm - cxm / cn, p.north_cm - cym / cn) * (key_of(o) == 1 ? 0.6 : 1);
          if (d < bd) bd = d, root = o;
        }
    }
    depth = root == me ? 0 : 99;
    for (auto& p : peers)
      if (p.id != NONE && p.root == root && nb[p.id].heard >= cycle - 2 && nb[p.id].margin >= -9)
        depth = std::min(depth, p.depth + (nb[p.id].margin >= O(dgood, 4) ? 2 : 3));
    if (depth > 40) depth = 99;
    Us gs = air(std::min<int>(O(gb, 85) * sc(), cx.provisioning.radio.max_payload_bytes)) + 1200,
       ss = slot_us;
    double f = std::min(1.0, (tc - t0) * O(oshare, 0.01) / (std::max(R, 1) * double(gs + ss)));
    gs *= f;
    ss *= f;
    if (mine) {
      slots = {t0 + rank * gs, t0 + R * gs + (R - 1 - rank) * ss};
      ends = {slots[0] + gs, slots[1] + ss};
      passes = {0, 1};
    }
    Us open = t0 + R * (gs + ss);
    count("R", R);
    for (int k = (open - t0 + slot_us - 1) / slot_us; t0 + (k + 1) * slot_us <= tc; ++k) {
      auto h = prio(me, k);
      bool w = true;
      for (int o : rivals)
        if (prio(o, k) > h) {
          w = false;
          break;
        }
      if (w)
        slots.push_back(t0 + k * slot_us), ends.push_back(t0 + (k + 1) * slot_us),
            passes.push_back(2);
    }
    slot_i = 0;
    at_slot = slots.empty() ? NEVER : slots[0] - 1100;
  }
  // ---- sending
  double tokens = 1.5e6;
  Us filled = 0;
  int allowed() {
    if (filled) tokens = std::min(1.5e6, tokens + (now - filled) * 0.07);
    filled = now;
    return bytes_in(tokens - 20000);
  }
  void emit(Msg& m, int bytes, Us start, const char* name, PurposeBytes pb = {}) {
    m.sender = me;
    m.cycle = cycle;
    m.is_relay = relay;
    m.retiring = relay && retire_cycle >= 0;
    m.token = std::uint32_t(mix_bits(++counter)) << 13 | counter % (1 << 13);
    store[counter % (1 << 13)] = m;
    std::uint8_t buf[256] = {};
    memcpy(buf, &m.token, 4);
    PurposeBytes p{};
    p[1] = bytes;
    cx.platform.transmit(
        {start - off, {buf, size_t(bytes)}, std::uint8_t(m.power), m.kind != UP, p});
    busy = start + air(bytes) + 100;
    count(name, bytes + 7);
    tokens -= air(bytes);
    if (m.kind == RELAY) {
      count("_an", pb[4]);
      count("_old", pb[5]);
      count("_cur", pb[1] + pb[2] + pb[3]);
      count("_nd", m.needs.size());
    }
    if (m.kind != UP && now >= O(tr, 1e9) * 1e6 && now < (O(tr, 1e9) + O(trn, 10)) * 1e6) {
      auto pos = obs.position;
      int cur = 0;
      for (auto& e : m.steps) cur += !e.cycle_age;
      fprintf(stderr, "%.2f %3d (%5d,%5d) %-4s k%d p%zu st%d+%zu an%zu nd%zu B%d\n", now / 1e6, me,
              pos.east_cm / 100, pos.north_cm / 100, name, my_key, good_peers(-9).size(), cur,
              m.steps.size() - cur, m.anchors.size(), m.needs.size(), bytes + 7);
    }
  }
  // Reports of earlier cycles that are missing although the subject was live, and gaps.
  void list_needs(std::vector<NeedEntry>& v) {
    for (int s = 0; s < n; ++s) {
      if (s == me) continue;
      auto& x = table[s];
      int t = last_time(s), held = x.track.confirmed_time_s;
      if (held >= t) continue;
      bool gap = x.has_gap() && x.log_time_s > t - 2 * round_s && (relay || sub[s].echo > held),
           late = t < cycle * S.get_cycle_s() && held >= t - O(lrounds, 1) * round_s &&
                  (relay ? t == (cycle - 1) * S.get_cycle_s() || O(alllate, 0) : sub[s].lacked < t);
      if (gap || late)
        if (auto nd = table.find_need(s, t)) {
          if (t == cycle * S.get_cycle_s() && nd->kind == NeedKind::steps && nd->step_mask > 1)
            nd->step_mask &= ~1;
          v.push_back(*nd);
        }
    }
  }
  void send_uplink() {
    elect(true);
    publish_key();
    ReportInput in;
    in.observation = obs;
    auto& own = table[me];
    in.attributes.sparseness = relay;
    if (obs.motion) {
      int live = 0, ab = 0;
      for (int s = 0; s < n; ++s)
        if (table[s].track.confirmed_time_s > obs.time_s - 60)
          ++live, ab += table[s].track.motion != 0;
      in.load_level =
          cx.is_large() ? get_load_level(cx, n / 2, n) + 1 : get_load_level(cx, ab, live);
    }
    int un = relay ? 0 : (own.track.confirmed_time_s - std::max(sub[me].echo, -1000)) / round_s;
    if (Q(me, Queue::repair) & 3) un = std::max(un, Q(me, Queue::repair) & 2 ? 2 : 1);
    in.is_anchor_required = un >= 3 || (un && ((1 << un) - 1) & ~own.logged) ||
                            (un && own.track.is_chain_start) ||
                            (!relay && O(ua, 0) && Q(me, Queue::repair) & anchor_bit);
    auto u = make_report(cx, own.track, in);
    if (!u) return;
    Msg m;
    m.kind = UP;
    std::uint8_t buf[64];
    int size;
    if (u->anchor) {
      count(un >= 3 ? "ua3" : "ua");
      table.merge_anchor(me, *u->anchor);
      learn(me, anchor_bit);
      m.anchors.push_back({RadioId(me), own.track});
    } else {
      table.merge_step(me, obs.time_s, u->step);
      learn(me, 1);
      for (int k = 0; k <= un; ++k) m.steps.push_back(table.make_step_entry(me, k, cycle));
    }
    if (!relay) Q(me, Queue::repair) = 0;
    cx.platform.log_report(cx.model.get_fix(own.track), obs.time_s);
    auto gp = good_peers(O(join, -9));
    m.cover = std::min<int>(3, gp.size());
    m.rumor = heard_join == cycle;
    m.unechoed = un > 0;
    if (invite_cycle == cycle) m.invite = invite;
    if (!relay && !(gp = good_peers(-9)).empty()) {
      std::vector<NeedEntry> q;
      list_needs(q);
      std::vector<int> per(3 * shards + 1);
      for (auto& nd : q)
        if (nd.kind == NeedKind::steps) {
          int a = cycle - last_time(nd.subject) / S.get_cycle_s();
          for (int k = 0; k < 3; ++k)
            if (nd.step_mask >> k & 1) per[a + k * shards]++;
        }
      for (int a = O(mina, 1); a < 3 * shards; ++a)
        if (per[a] >= O(masklack, 999)) m.mask |= 1 << a;
      if (!m.mask) {
        std::erase_if(q, [&](auto& nd) { return !table[nd.subject].has_gap(); });
        std::sort(q.begin(), q.end(), [&](auto& a, auto& b) {
          return table[a.subject].track.confirmed_time_s < table[b.subject].track.confirmed_time_s;
        });
        q.resize(std::min<size_t>(q.size(), 3));
        m.needs = q;
      }
      if (m.mask || m.needs.size()) {
        m.target = gp[0];
        for (int o : gp)
          if (std::min(nb[o].margin, 8.f) * 1000 + o >
              std::min(nb[m.target].margin, 8.f) * 1000 + m.target)
            m.target = o;
      }
    }
    Slot slot = S.get_uplink_slot(cycle, me);
    int cap = S.get_capacity_bytes(slot, S.get_guard_us()) - 4;
    for (;;) {
      RangeEncoder e(buf);
      auto rm = u->anchor ? ReportModel::for_uplink_anchor(cx.settings.error_bound_m)
                          : ReportModel::for_uplink(cx.settings.error_bound_m);
      bool a = u->anchor.has_value();
      e.code_flag(32, a);
      if (a)
        rm.code_anchor(e, m.anchors[0].track);
      else {
        for (size_t k = 0; k < m.steps.size(); ++k) {
          rm.code_step(e, m.steps[k].step);
          bool more = k + 1 < m.steps.size();
          e.code_flag(8, more);
        }
      }
      bool hp = m.target != NONE;
      e.code_flag(16, hp);
      if (hp) {
        e.code_uniform(n, m.target);
        for (int a = 1; a < 3 * shards; ++a) {
          bool b = m.mask >> a & 1;
          e.code_flag(2 * shards, b);
        }
        for (auto& nd : m.needs) e.code_uniform(n * 8, nd.subject * 8 + 5);
      }
      e.code_flag(32, m.rumor);
      for (int k = 3; k > 0; --k) {
        bool b = m.cover < k;
        e.code_flag(4, b);
        if (!b) break;
      }
      size = e.finish();
      if (size <= cap) break;
      if (m.needs.size())
        m.needs.pop_back();
      else if (m.target != NONE)
        m.target = NONE, m.mask = 0;
      else if (m.steps.size() > 1)
        m.steps.pop_back();
      else {
        size = cap;
        break;
      }
    }
    Us st = slot.start_us + S.get_guard_us() + S.get_frame_offset_us(slot, size + 4);
    if (st >= now + 1000 && st > busy) emit(m, size + 4, st, "up");
  }
  int encode(Msg& m, PurposeBytes& pb) {
    static Digest d(n);
    d.clear();
    d.header.kind = DigestKind::gather;
    static std::uint8_t buf[4000];
    for (auto& e : m.steps)
      if (!d.steps.append(e)) return 999;
    for (auto& e : m.anchors)
      if (!d.anchors.append(e)) return 999;
    for (auto& e : m.needs) d.needs.append(e);
    return encode_digest(S, cycle, d, buf, pb) + 6 + (m.kind == REQUEST ? 2 : 0) +
           int(m.acks.size() * O(ackbits, 5) + 7) / 8 +
           (m.has_links ? (m.links.size() * (std::log2(n) - 0.5) + 7) / 8 : 0);
  }
  struct It {
    int s;
    ItemMask bits;
    int pri;
  };
  size_t fit(Msg& m, std::vector<It>& items, int cap, int& size, PurposeBytes& pb) {
    std::stable_sort(items.begin(), items.end(), [](auto& a, auto& b) { return a.pri < b.pri; });
    auto fill = [&](size_t k) {
      m.steps.clear();
      m.anchors.clear();
      for (size_t i = 0; i < k; ++i) {
        auto& it = items[i];
        if (it.bits & anchor_bit)
          m.anchors.push_back({RadioId(it.s), table[it.s].track});
        else
          for (int b = 0; b < log_depth; ++b)
            if (it.bits >> b & 1) m.steps.push_back(table.make_step_entry(it.s, b, cycle));
      }
      return size = encode(m, pb);
    };
    while (fill(0) > (items.empty() ? cap : cap / 2) && m.needs.size())
      m.needs.resize(m.needs.size() * 0.75);
    size_t lo = 0, hi = items.size();
    if (fill(hi) <= cap) return hi;
    while (lo + 1 < hi) {
      size_t k = (lo + hi) / 2;
      (fill(k) <= cap ? lo : hi) = k;
    }
    fill(lo);
    return lo;
  }
  struct Sent {
    Us at = 0;
    std::vector<std::array<int, 2>> items;
  };
  std::array<Sent, 8> hist;
  std::uint32_t peer_mask(double db) {
    std::uint32_t m = 0;
    for (int k = 0; k < MP; ++k)
      if (peers[k].id != NONE && nb[peers[k].id].margin >= db && nb[peers[k].id].heard >= cycle - 2)
        m |= 1u << k;
    return m;
  }
  void do_slot() {
    Us start = slots[slot_i], end = ends[slot_i];
    int pass = passes[slot_i];
    size_t j = slot_i + 1;
    while (pass == 2 && j < slots.size() && slots[j] == end) end += slot_us, ++j;
    Us next = j < slots.size() ? slots[j] : tend + 2000000;
    slot_i++;
    at_slot = slot_i < slots.size() ? slots[slot_i] - 1100 : NEVER;
    if (start < busy || cx.platform.is_channel_busy() && start > busy + 3000 && O(cs, 0)) return;
    std::uint32_t pm = peer_mask(O(arqdb, -9)), quiet = 0;
    for (int k = 0; k < MP; ++k)
      if (pm >> k & 1) quiet |= 1u << k;
    std::vector<It> items, known;
    double value = 0;
    int T = cycle * S.get_cycle_s(), fresh = 0;
    std::uint32_t later = pm;
    if (pass == 0) {
      later = 0;
      int mine = key_of(me);
      for (int k = 0; k < MP; ++k)
        if (pm >> k & 1 && std::pair(key_of(peers[k].id), peers[k].id) < std::pair(mine, me))
          later |= 1u << k;
    }
    for (int s = 0; s < n; ++s) {
      auto& x = table[s];
      auto& b = sub[s];
      ItemMask f = Q(s, Queue::spread), r = Q(s, Queue::repair);
      bool cur = x.track.confirmed_time_s == T;
      if (!(f | r) && !cur) continue;
      ItemMask u = usable(s), w = (f | r) & u;
      if (x.track.confirmed_time_s < last_time(s) - 3 * round_s) {
        Q(s, Queue::spread) = Q(s, Queue::repair) = 0;
        continue;
      }
      if (!w) {
        if (cur && x.log_time_s == T) known.push_back({s, 1, 1});
        continue;
      }
      if (pass == 2 && !r && b.copies >= O(copies, 99) && !(later & ~b.has & ~b.probable)) {
        Q(s, Queue::spread) &= ~u;
        continue;
      }
      bool lack = later & ~b.has & ~b.probable;
      if (pass == 0 && !cur && !lack) continue;
      if (pass == 0 && !O(gall, 0) && !lack && b.has & later) continue;
      if (pass == 0 && cur &&
          (__builtin_popcount(b.has) >= O(g0copies, 99) || b.copies >= O(g0near, 99)) && !lack)
        continue;
      double wt = r & u && !(f & u) ? O(rw, 0.7) : lack ? 1 : O(lazy, 0.2);
      if (pass == 0 && b.has) wt = O(g0w, 1) * wt;
      value += wt;
      fresh += cur;
      items.push_back({s, w,
                       w & anchor_bit                   ? (nb[s].uplink >= cycle - shards ? 0
                                                           : key_of(s)                    ? 2
                                                                                          : 1000 + S.get_shard(s))
                       : nb[s].uplink >= cycle - shards ? 0
                       : O(oldfirst, 1)                 ? (cur ? 3 : 2)
                       : cur                            ? 0
                                                        : 3});
    }
    Msg m;
    m.kind = RELAY;
    if (cycle <= invite_cycle + 2 && !nb[invite].relay) m.invite = invite;
    m.pass = pass;
    m.depth = depth;
    m.root = root;
    if (needs_cycle < cycle) {
      list_needs(m.needs);
      int late = 0;
      for (auto& nd : m.needs) late += !table[nd.subject].has_gap();
      if (late < O(minlate, 999) * sc())
        std::erase_if(m.needs, [&](auto& nd) { return !table[nd.subject].has_gap(); });
      int o = cx.draw_index(m.needs.size() + 1);
      std::rotate(m.needs.begin(), m.needs.begin() + o, m.needs.end());
    }
    {
      int h = 0;
      for (int o : good_peers(-9)) h = h * 31 + o * 7 + quality(o) + 3 * nb[o].retiring;
      if (h != links_hash) links_changed = true;
      links_hash = h;
    }
    bool due = links_cycle < cycle - O(lper, 4) || (links_changed && links_cycle < cycle);
    if (pass == 0   ? value < O(C0, 3)
        : pass == 1 ? false
                    : value < O(C, 15) * sc() && !(sent_cycle < cycle && j >= slots.size()))
      return;
    m.is_block = pass == 1 || (pass == 0 && O(gall, 0)) ||
                 (pass == 2 && fresh >= O(blk, 99) * known.size() && fresh >= 5);
    if (m.is_block) items.insert(items.end(), known.begin(), known.end());
    if (pass) sent_cycle = cycle;
    if (pass == 0) due = false;
    if (due) {
      m.has_links = true;
      for (int o : good_peers(-9)) m.links.push_back({o, quality(o), nb[o].retiring});
    }
    for (auto& p : peers)
      if (p.id != NONE && nb[p.id].heard >= cycle - 2) m.acks.push_back({p.id, p.seq, p.mask});
    int cap = std::min<int>({bytes_in(end - start - 1200), allowed(),
                             int(cx.provisioning.radio.max_payload_bytes)}),
        size;
    if (cap < 30) return;
    PurposeBytes pb;
    size_t k = fit(m, items, cap, size, pb);
    if (size > cap) return;
    m.more = k < items.size();
    m.seq = ++seq;
    if (m.more) count(pass == 0 ? "full0" : pass == 1 ? "full1" : "full2");
    for (size_t i = k; i < items.size(); ++i)
      if (items[i].pri <= 1) m.is_block = false;
    for (size_t i = 0; i < k; ++i) {
      auto& it = items[i];
      auto& x = table[it.s];
      ItemMask b = it.bits & anchor_bit ? usable(it.s) : it.bits;
      if (Q(it.s, Queue::spread) & b)
        x.late = it.bits & anchor_bit ? anchor_bit : b;
      else if (it.pri != 1)
        sub[it.s].tries++;
      if (pass == 0 && x.track.confirmed_time_s < T) b = 0;
      sub[it.s].sent = now;
      Q(it.s, Queue::spread) &= ~b;
      Q(it.s, Queue::repair) &= ~b;
      sub[it.s].echo = std::max(sub[it.s].echo, x.track.confirmed_time_s);
    }
    {
      auto& h = hist[seq % 8];
      h.at = now;
      h.items.clear();
      for (auto& e : m.steps)
        h.items.push_back({e.subject, (cycle - e.cycle_age) * S.get_cycle_s()});
      for (auto& e : m.anchors) h.items.push_back({e.subject, -1});
    }
    if (due) links_cycle = cycle, links_changed = false;
    needs_cycle = cycle;
    emit(m, size, std::max(start, now + 1010), pass == 0 ? "f0" : pass == 1 ? "f1" : "f2", pb);
  }
  void do_request() {
    if (now < busy || cycle < next_request) return;
    Msg m;
    m.kind = REQUEST;
    list_needs(m.needs);
    int od = 0;
    for (auto& nd : m.needs)
      od += table[nd.subject].has_gap() &&
            table[nd.subject].track.confirmed_time_s < cycle * S.get_cycle_s() - O(overdue, 35);
    if (!od) {
      backoff = 0;
      return;
    }
    if (cx.platform.is_channel_busy()) return;
    double bs = -1e9;
    for (int p = 0; p < n; ++p)
      if (nb[p].heard >= cycle - shards && p != me) {
        double s = std::min<double>(nb[p].margin, 45) + cx.draw_share() * 8 + 4 * nb[p].relay;
        if (s > bs) bs = s, m.target = p;
      }
    if (m.target == NONE) return;
    m.power = std::clamp<int>((nb[m.target].margin - 12) / 10, 0, 3);
    std::vector<It> none;
    int size;
    PurposeBytes pb;
    fit(m, none,
        std::min<int>(cx.provisioning.radio.max_payload_bytes,
                      std::min(70, bytes_in(tend - now) / 3)),
        size, pb);
    if (m.needs.empty() || size > allowed()) return;
    next_request = cycle + 1 + cx.draw_index(1 << std::min(backoff++, 2));
    emit(m, size, now + 1010, "rq");
  }
  void do_reply() {
    if (now < busy + 1000) return;
    Msg m;
    m.kind = REPLY;
    m.power = reply_power;
    std::vector<It> items;
    for (int s = 0; s < n; ++s)
      if (ItemMask w = std::exchange(Q(s, Queue::near_reply), 0) & usable(s))
        items.push_back({s, w, S.get_shard(s)});
    int size, cap = std::min<int>({bytes_in(tend - now - 1100), allowed(),
                                   int(cx.provisioning.radio.max_payload_bytes)});
    PurposeBytes pb;
    if (cap > 12 && fit(m, items, cap, size, pb)) emit(m, size, now + 1010, "rp");
  }
  void handle_timeout(LocalTimeUs t) override {
    now = std::max(now, t + off);
    if (now >= tick) {
      tick = NEVER;
      if (table.has_changes() && !view.is_committing()) view.start_commit();
    }
    if (now >= at_uplink) {
      at_uplink = NEVER;
      send_uplink();
    }
    if (now >= at_cycle) {
      at_cycle = NEVER;
      start_cycle();
    }
    if (now >= at_slot) do_slot();
    if (now >= at_request) {
      at_request = NEVER;
      do_request();
    }
    if (now >= at_reply) {
      at_reply = NEVER;
      do_reply();
    }
  }
  // ---- receiving
  void learn(int s, ItemMask bit) {
    auto& b = sub[s];
    if (!(Q(s, Queue::spread) & usable(s) & ~bit) || !relay) b.learned = now;
    b.has = b.probable = b.tries = b.copies = 0;
    table[s].late = 0;
    if (relay) Q(s, Queue::spread) |= bit;
  }
  void handle_frame(LocalTimeUs t, const ReceivedFrame& f) override {
    if (!listening || cycle < 0) return;
    now = std::max(now, t + off);
    std::uint32_t tok;
    memcpy(&tok, f.payload.data(), 4);
    const Msg& m = store[tok % (1 << 13)];
    if (m.token != tok || m.cycle != cycle) return;
    for (size_t i = 4; i < f.payload.size(); ++i)
      if (f.payload[i]) return;
    Nb& p = nb[m.sender];
    float mg = f.rssi_dbm - cx.provisioning.radio.sensitivity_dbm + 10 * m.power;
    p.margin = p.heard < cycle - 2 * shards ? mg : 0.6 * p.margin + 0.4 * mg;
    if (m.kind == UP) {
      p.cover = m.cover;
      int lu = std::exchange(p.uplink, cycle);
      p.uncarried = lu >= cycle - 2 * shards && sub[m.sender].seen < lu * S.get_cycle_s() &&
                            cycle >= boot_cycle + shards
                        ? p.uncarried + (p.uncarried < 9 && (!m.unechoed || !m.cover))
                        : 0;
      if (m.rumor && mg > 20) heard_join = cycle;
      if (m.is_relay && !p.relay && mg >= 2) heard_join = cycle;
      if (!m.is_relay && p.relay) heard_leave = cycle;
    }
    last_heard = p.heard = cycle;
    p.retiring = m.retiring;
    if (m.invite == me && !relay && O(invite, 1)) {
      set_relay(true);
      count("jz");
    }
    if (m.invite != NONE && nb[m.invite].heard >= cycle - 2 * shards) heard_join = cycle;
    if (m.kind == RELAY && !p.relay) heard_join = std::max(heard_join, cycle - 1);
    if (!m.is_relay)
      drop_peer(m.sender);
    else {
      p.relay = true;
      if (p.peer < 0)
        for (int k = 0; k < MP; ++k)
          if (peers[k].id == NONE) {
            p.peer = k;
            peers[k].id = m.sender;
            peers[k].first = cycle;
            peers[k].seq = -9;
            peers[k].judged = seq;
            links_changed = true;
            if (relay)
              for (auto& b : sub) b.has |= 1u << k;
            break;
          }
    }
    std::uint32_t bit = p.peer >= 0 && m.kind == RELAY ? 1u << p.peer : 0, reach = 0;
    Peer* pe = bit ? &peers[p.peer] : nullptr;
    if (pe) {
      if (m.has_links) pe->links = m.links, pe->links_cycle = cycle;
      if (relay)
        for (auto& l : pe->links)
          if (nb[l.id].peer >= 0) reach |= 1u << nb[l.id].peer;
    }
    auto note = [&](int s, ItemMask b, int time) {
      if (m.kind != RELAY) return;
      auto& x = sub[s];
      if (x.lacked <= time) x.lacked = -1;
      x.echo = std::max(x.echo, time);
      x.seen = std::max(x.seen, time);
      if (relay && time >= table[s].track.confirmed_time_s) {
        x.copies += p.margin >= O(neardb, 12);
        x.has |= bit;
        x.probable |= reach;
        if (p.margin >= O(dup, 20)) Q(s, Queue::repair) &= ~b;
      }
    };
    for (auto& e : m.anchors) {
      if (e.subject != me && table.merge_anchor(e.subject, e.track)) learn(e.subject, anchor_bit);
      note(e.subject, 0xff, e.track.confirmed_time_s);
    }
    for (auto& e : m.steps) {
      int ts = (cycle - e.cycle_age) * S.get_cycle_s();
      auto& x = table[e.subject];
      bool nw = x.track.confirmed_time_s < ts;
      if (e.subject != me && table.merge_step(e.subject, ts, e.step) && nw)
        learn(e.subject, table.get_step_bit(x, ts));
      note(e.subject, table.get_step_bit(x, ts), ts);
    }
    if (pe) {
      pe->mask = pe->seq < 0 ? ~0 : pe->mask << std::clamp(m.seq - pe->seq, 0, 8) | 1;
      pe->seq = m.seq;
      if (relay) {
        std::array<int, 3> a{me, -9, 0};
        for (auto& x : m.acks)
          if (x[0] == me) a = x;
        auto requeue = [&](int s, int ts) {
          Q(s, Queue::repair) |=
              ts < 0 ? anchor_bit : table.get_step_bit(table[s], ts) & table[s].logged,
              sub[s].probable &= ~bit;
          count("re");
        };
        if (!m.more) {
          if (pe->mask & 2)
            for (auto [s, ts] : pe->suspects)
              if (!(sub[s].has & bit)) requeue(s, ts);
          pe->suspects.clear();
        }
        for (int q = std::max(pe->judged + 1, seq - 3); q <= seq; ++q) {
          bool got = a[1] >= q && (a[2] >> (a[1] - q) & 1);
          for (auto [s, ts] : hist[q % 8].items) {
            bool newest = ts < 0 || ts == table[s].track.confirmed_time_s;
            if (got) {
              if (newest && ts >= 0) sub[s].has |= bit;
            } else if (!(sub[s].has & bit) && a[1] >= 0) {
              if (O(defer, 1) && (reach & ~bit & (O(defer, 1) > 1 ? ~0u : sub[s].has) ||
                                  !(pe->mask & 2) && O(defer2, 1)))
                pe->suspects.push_back({s, ts});
              else
                requeue(s, ts);
            }
          }
        }
        pe->judged = seq;
      }
      pe->frame = now;
      pe->depth = m.depth;
      pe->root = m.root;
      if (m.is_block && m.pass) {
        int T = cycle * S.get_cycle_s();
        std::vector<char> in(n);
        for (auto& e : m.steps) in[e.subject] |= !e.cycle_age;
        for (auto& e : m.anchors) in[e.subject] = 1;
        for (int s = cycle % shards; s < n; s += shards)
          if (!in[s]) {
            auto& b = sub[s];
            b.lacked = T;
            if (relay && p.margin >= O(arqdb, -9) && table[s].track.confirmed_time_s == T) {
              b.probable &= ~bit;
              if (b.tries < O(tries2, 0)) Q(s, Queue::repair) |= table[s].late;
            }
          }
      }
    }
    for (auto& nd : m.needs) {
      int s = nd.subject, lt = last_time(s);
      if (m.kind == RELAY &&
          (nd.kind == NeedKind::anchor || (nd.kind == NeedKind::steps && !(nd.step_mask & 1))))
        sub[s].seen = std::max(sub[s].seen, lt);
      if (m.kind == RELAY) sub[s].lacked = std::max(sub[s].lacked, nd.step_mask & 1 ? lt : 0);
      if (m.kind == REQUEST) {
        if (m.target == me) Q(s, Queue::near_reply) |= table.find_answer(nd, lt);
      } else if ((relay && (m.target == me || (m.kind == RELAY && p.margin >= O(ansdb, -9)))) ||
                 (s == me && m.kind == RELAY && (nd.kind != NeedKind::steps || p.margin > 10)))
        Q(s, Queue::repair) |= table.find_answer(nd, lt);
    }
    if (m.kind == REQUEST && m.target == me) at_reply = now + 1100, reply_power = m.power;
    if (m.kind == UP && m.target == me && relay)
      for (int a = 1; a < 3 * shards; ++a)
        if (m.mask >> a & 1) {
          int c = cycle - a;
          count("mask");
          for (int s = c % shards; s < n; s += shards)
            Q(s, Queue::repair) |=
                table[s].logged & table.get_step_bit(table[s], c * S.get_cycle_s());
        }
  }
};
int main(int c, char** v) { return run_main<N>(c, v); }
