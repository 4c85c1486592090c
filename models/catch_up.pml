/* One frame and the five stores of its shard: writing, restarts with any disk, and catch-up
 * (src/store/repair.cpp, src/archive/quorum.hpp). Sets of stores are bit masks.
 *
 * Checked: once the frame is saved, it is on some disk, and any three stores that have caught up include
 * one that holds it. So a read that calls itself complete is.
 *
 * Stores restart without limit. At most two at a time have lost data and not yet caught up.
 * A writer, and a store that is catching up, notice a restart before the restarted store catches up.
 *
 * Each of these takes a rule out, and must lead to a violation:
 *   TRUST_OWN_DISK      a store that starts counts as caught up
 *   TWO_PEERS           two peers that have caught up suffice
 *   ANY_THREE_PEERS     three peers suffice, caught up or not
 *   SKIP_ON_TWO         a store doesn't copy what two others hold
 *   KEEP_OLD_ANSWERS    a writer still counts the answer of a store that has restarted since
 *   IGNORE_RESTARTS     a pass goes on although a peer in it has restarted
 */

#ifndef PASSES
#define PASSES 2 /* How many stores catch up at once. */
#endif

#ifdef TWO_PEERS
#define PEERS_NEEDED 2
#else
#define PEERS_NEEDED 3
#endif
#ifdef SKIP_ON_TWO
#define COPIES_ELSEWHERE 2
#else
#define COPIES_ELSEWHERE 3
#endif
#ifdef ANY_THREE_PEERS
#define TRUSTED ALL
#else
#define TRUSTED caught_up
#endif

#define ALL 31
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define CHOOSE(store) if :: store = 1 :: store = 2 :: store = 4 :: store = 8 :: store = 16 fi

byte holds;
byte caught_up = ALL;
byte has_lost; /* Not known to any store. */
byte answered;
bool saved;

typedef Pass {
  byte owner;   /* 0 if idle. */
  byte peers;
  byte unasked;
  byte holders; /* A count. */
}
Pass pass[PASSES];

inline end_pass(p) {
  pass[p].owner = 0; pass[p].peers = 0; pass[p].unasked = 0; pass[p].holders = 0
}

inline check() {
  assert(!saved || (holds != 0 && COUNT(caught_up & ~holds) < 3))
}

active proctype writer() {
  byte store;
  do
  :: atomic {
       !saved ->
       CHOOSE(store);
       holds = holds | store;
       answered = answered | store;
       if
       :: COUNT(answered) == 3 -> saved = true; answered = 0
       :: else
       fi;
       check();
       store = 0
     }
  :: saved -> break
  od
}

active proctype faults() {
  byte store, p;
  do
  :: atomic {
       CHOOSE(store);
       if
       :: COUNT(has_lost | store) <= 2 -> holds = holds & ~store; has_lost = has_lost | store
       :: true
       fi;
#ifndef TRUST_OWN_DISK
       caught_up = caught_up & ~store;
#endif
#ifndef KEEP_OLD_ANSWERS
       answered = answered & ~store;
#endif
       for (p : 0 .. PASSES - 1) {
         if
         :: pass[p].owner == store -> end_pass(p)
#ifndef IGNORE_RESTARTS
         :: pass[p].peers & store -> end_pass(p)
#endif
         :: else
         fi
       }
       check();
       store = 0; p = 0
     }
  od
}

#define ME (_pid - 2)

active [PASSES] proctype catch_up() {
  byte store, peers;
  do
  :: atomic { /* The roll call: any peers may be out of reach. */
       pass[ME].owner == 0 ->
       CHOOSE(store);
       select(peers : 0 .. ALL);
       if
       :: !(caught_up & store) && !(peers & store) &&
          (COUNT(peers & TRUSTED) >= PEERS_NEEDED || COUNT(peers) == 4) ->
          pass[ME].owner = store; pass[ME].peers = peers; pass[ME].unasked = peers
       :: else
       fi;
       store = 0; peers = 0
     }
  :: atomic { /* Each peer lists its blocks at a moment of its own. */
       pass[ME].unasked != 0 ->
       CHOOSE(store);
       if
       :: pass[ME].unasked & store ->
          pass[ME].unasked = pass[ME].unasked & ~store;
          pass[ME].holders = pass[ME].holders + (holds & store -> 1 : 0)
       :: else
       fi;
       store = 0
     }
  :: atomic {
       pass[ME].owner != 0 && pass[ME].unasked == 0 ->
       if
       :: pass[ME].holders > 0 && pass[ME].holders < COPIES_ELSEWHERE -> holds = holds | pass[ME].owner
       :: else
       fi;
       caught_up = caught_up | pass[ME].owner;
       has_lost = has_lost & ~pass[ME].owner;
       end_pass(ME);
       check()
     }
  od
}
