# PUSH-701: gateways alternate between busy mirrors

- **Found by:** a model that tested the lower limit for [NODE-401](NODE-401-trickling-mirror.md). No release has the bug.
- **How it showed:** Four gateways read blocks of 300 KB from two mirrors, each with an outbound link of 2.6 Mbit/s. For one block in five, a link had half of that rate. Each run took 180 s on a loaded machine.

  | Links that slow down | Limit | Switches of all gateways | Longest delay of a block |
  |---|---|---|---|
  | Both, two runs each | 6 s | 0 and 0 | 5.3 and 5.7 s |
  | Both, two runs each | 3.5 s | 13 and 10 | 31.9 and 9.2 s |
  | One | 6 s | 0 | 5.3 s |
  | One | 3.5 s | 12 | 15.4 s |
  | Neither | 3.5 s | 0 | 2.7 s |

- **Cause:** The limit applied whenever the next mirror answered probes, which says nothing about its spare capacity. A mirror that received more gateways exceeded the limit itself, so its own gateways moved too.
- **Fix:** The limit is 6 s again.
- **Cost:** A faulty mirror can again delay single blocks by almost 6 s instead of about 4 s. That is less than ordinary congestion cost with the lower limit.
- **Test:** `TestGatewayKeepsItsEndpointIfAllEndpointsDelayTheSameBlocks`, which counts 3 switches with the lower limit.
