// A browser has six connections to a gateway for all its tabs, and each live stream holds one. Two are left
// for everything else, such as loading another tab.
const streamsPerGateway = 4;

export class NoPlace extends Error {}

/** Runs `follow` as one of this browser's streams from that gateway. Throws NoPlace if all are taken. */
export async function inAPlace(gateway: string, follow: () => Promise<void>) {
  for (let place = 0; place < streamsPerGateway; ++place) {
    const followed = await navigator.locks.request(
      `stream ${place} of ${gateway}`,
      { ifAvailable: true },
      async (lock) => {
        if (lock) await follow();
        return lock !== null;
      },
    );
    if (followed) return;
  }
  throw new NoPlace();
}
