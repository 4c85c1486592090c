/* One frame and the five stores of its shard: writing, restarts with any disk, and catch-up
 * (src/store/repair.cpp, src/archive/quorum.hpp). Sets of stores are bit masks.
 *
 * Checked: once the frame is saved, it is on some disk, and any three stores that have caught up include
 * one that holds it. So a read that calls itself complete is.
 *
 * Stores restart without limit. At most two at a time have lost data and not yet caught up.
 * Any number of passes run whole, at one moment each, while one more is spread out over time.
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

#ifndef SLOW_STORES
#define SLOW_STORES 1 /* Whose passes may be spread out. 31, for all, takes minutes. */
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

/* The pass that is spread out. */
byte owner; /* 0 if there is none. */
byte unasked;
byte holders; /* A count. */

inline end_pass() {
  owner = 0; unasked = 0; holders = 0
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
  byte store;
  do
  :: atomic {
       CHOOSE(store);
       if
       :: (holds & store) && COUNT(has_lost | store) <= 2 -> holds = holds & ~store; has_lost = has_lost | store
       :: true
       fi;
#ifndef TRUST_OWN_DISK
       caught_up = caught_up & ~store;
#endif
#ifndef KEEP_OLD_ANSWERS
       answered = answered & ~store;
#endif
       if
       :: owner == store -> end_pass()
#ifndef IGNORE_RESTARTS
       :: unasked & store -> end_pass()
#endif
       :: else
       fi;
       check();
       store = 0
     }
  od
}

inline finish(who, count) {
  if
  :: count > 0 && count < COPIES_ELSEWHERE -> holds = holds | who
  :: else
  fi;
  caught_up = caught_up | who;
  has_lost = has_lost & ~who;
  check()
}

active proctype catch_up() {
  byte store, peers, absent;
  do
  :: atomic { /* The roll call: up to two peers are out of reach. */
       caught_up != ALL ->
       CHOOSE(store);
       if
       :: !(caught_up & store) && store != owner ->
          if /* Every set of at most two. */
          :: absent = 0 :: absent = 1 :: absent = 2 :: absent = 4 :: absent = 8 :: absent = 16
          :: absent = 3 :: absent = 5 :: absent = 6 :: absent = 9 :: absent = 10
          :: absent = 12 :: absent = 17 :: absent = 18 :: absent = 20 :: absent = 24
          fi;
          peers = ALL & ~(store | absent);
          if
          :: COUNT(peers & TRUSTED) >= PEERS_NEEDED || COUNT(peers) == 4 ->
             if
             :: finish(store, COUNT(holds & peers))
             :: (store & SLOW_STORES) && owner == 0 -> owner = store; unasked = peers
             fi
          :: else
          fi
       :: else
       fi;
       store = 0; peers = 0; absent = 0
     }
  :: atomic { /* Each peer lists its blocks at a moment of its own. */
       unasked != 0 ->
       CHOOSE(store);
       if
       :: unasked & store -> unasked = unasked & ~store; holders = holders + (holds & store -> 1 : 0)
       :: else
       fi;
       store = 0
     }
  :: atomic { owner != 0 && unasked == 0 -> finish(owner, holders); end_pass() }
  od
}
