# The figures of release 0.7

These runs are from one 32-core EPYC virtual machine, with the builds in turn. *Old* is 0.6.0 (ac0a57f9), and *new* is ed41efba.
*Fixed* is that with the change of 05ec9e3c, which is [described below](#why-calm-takes-were-slower). None has c5cfb795.
`bench/figures.py` printed the rows. Memory is summed peaks, then with shared pages counted once.
Takes are failed/all, then the median, p99 and slowest of the rest, in ms.

| Drill | Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | The judge |
|---|---|---|---|---|---|---|---|---|---|---|
| `match-day`, 30 s | old | 0.5 | 12.0 | 2684 1450 | 99.9992 | 0/15 49.6 56.4 56.4 | 0/979 29.5 50.0 54.9 | 2/1448 21.4 40.1 47.8 | 0/2 62.9 78.3 78.3 | passed |
| | old | 0.3 | 10.5 | 2675 1438 | 100.0000 | 0/15 41.9 48.7 48.7 | 0/979 28.4 48.4 53.0 | 0/1448 21.1 35.3 50.6 | 0/0 | passed |
| | old | 0.5 | 10.7 | 2684 1447 | 99.9993 | 0/15 42.6 52.6 52.6 | 0/979 28.7 49.7 52.9 | 0/1448 21.1 36.7 49.9 | 0/0 | passed |
| | new | 0.4 | 8.9 | 4069 2020 | 99.9965 | 0/15 46.2 56.8 56.8 | 0/979 29.1 54.6 64.1 | 0/1448 21.6 51.3 56.3 | 0/0 | failed limit |
| | new | 1.2 | 8.3 | 4089 2014 | 100.0000 | 0/15 45.2 56.3 56.3 | 0/979 28.8 51.0 67.4 | 0/1448 21.7 47.1 52.5 | 0/0 | passed |
| | new | 0.5 | 7.8 | 4089 2030 | 100.0000 | 0/15 41.6 51.6 51.6 | 0/979 28.4 46.5 57.3 | 0/1448 21.9 42.1 48.9 | 0/0 | passed |
| | fixed | 0.4 | 8.4 | 4594 2029 | 100.0000 | 0/15 41.5 52.7 52.7 | 0/979 28.1 46.8 50.6 | 0/1448 21.2 35.6 47.1 | 0/0 | passed |
| | fixed | 0.7 | 7.7 | 4523 1963 | 100.0000 | 0/15 45.5 53.1 53.1 | 0/979 27.1 44.7 49.2 | 0/1448 20.5 38.5 49.0 | 0/0 | passed |
| | fixed | 0.6 | 7.6 | 4616 2035 | 100.0000 | 0/15 44.5 53.0 53.0 | 0/979 27.2 45.8 51.0 | 0/1448 20.6 37.6 45.3 | 0/0 | passed |
| `leader-killed`, 18 s | old | 0.3 | 12.8 | 2655 1420 | 99.9980 | 2/6 84.8 85.5 85.5 | 3/1008 32.0 51.8 84.7 | 13/1500 23.7 46.1 78.6 | 0/18 79.8 168.7 168.7 | failed lost_frames |
| | old | 0.3 | 11.0 | 2650 1414 | 100.0000 | 1/6 79.0 79.3 79.3 | 2/1008 29.1 49.6 78.3 | 0/1498 22.3 43.7 65.8 | 0/3 61.6 138.7 138.7 | passed |
| | old | 0.3 | 11.3 | 2690 1454 | 100.0000 | 4/6 86.8 92.9 92.9 | 0/1008 29.2 51.5 72.7 | 5/1500 22.0 45.8 65.6 | 0/9 91.8 132.7 132.7 | passed |
| | new | 0.5 | 9.9 | 4117 2012 | 99.9968 | 0/6 88.0 106.5 106.5 | 0/1008 29.1 54.0 87.2 | 0/1501 24.1 59.5 87.2 | 0/0 | failed lost_frames |
| | new | 1.4 | 8.9 | 4039 1937 | 100.0000 | 0/6 73.9 93.8 93.8 | 0/1008 29.1 53.1 93.1 | 0/1500 23.1 49.1 84.3 | 0/0 | passed |
| | new | 0.4 | 8.4 | 3944 1888 | 100.0000 | 0/6 77.2 97.4 97.4 | 0/1008 29.4 59.9 96.0 | 0/1499 23.4 59.0 128.9 | 0/0 | passed |
| `leader-frozen`, 18 s | old | 0.3 | 13.0 | 2736 1501 | 99.9650 | 2/6 140.2 141.9 141.9 | 1/1008 36.5 241.5 255.8 | 14/1501 25.6 232.9 242.7 | 0/17 121.0 295.8 295.8 | failed lost_frames |
| | old | 0.4 | 10.9 | 2689 1453 | 99.9949 | 0/6 130.3 256.1 256.1 | 2/1008 29.2 234.9 261.9 | 3/1499 21.7 230.8 260.2 | 0/5 115.9 139.4 139.4 | failed lost_frames |
| | old | 0.6 | 11.6 | 2721 1481 | 99.9906 | 0/6 132.4 252.6 252.6 | 1/1008 30.8 236.0 258.3 | 3/1500 22.6 231.1 256.7 | 0/4 130.7 135.8 135.8 | failed lost_frames |
| | new | 0.2 | 8.5 | 4038 1973 | 100.0000 | 1/6 174.7 254.8 254.8 | 0/1008 29.7 235.2 259.6 | 0/1500 22.8 234.5 254.0 | 0/1 294.3 294.3 294.3 | passed |
| | new | 10.8 | 9.5 | 4354 2182 | 100.0000 | 0/6 168.1 268.6 268.6 | 1/1008 32.9 226.4 273.4 | 0/1501 26.4 235.8 267.8 | 0/1 89.1 89.1 89.1 | inconclusive |
| | new | 0.2 | 8.0 | 4077 2002 | 100.0000 | 0/6 169.7 251.1 251.1 | 0/1008 29.1 235.2 245.2 | 0/1500 22.4 229.3 239.2 | 0/0 | passed |
| `squeezed`, 12 CPUs, 8 s | old | 0.1 | 8.8 | 2779 1544 | 99.8686 | 1/4 85.4 92.1 92.1 | 6/261 51.9 84.7 86.8 | 2/392 26.2 55.5 60.4 | 1/8 110.0 149.7 149.7 | failed limit |
| | old | 0.0 | 8.5 | 2803 1565 | 98.6655 | 1/4 114.8 122.2 122.2 | 3/261 59.8 107.3 124.2 | 3/392 32.0 67.8 119.3 | 2/7 114.0 211.9 211.9 | failed limit |
| | old | 0.0 | 8.5 | 2792 1557 | 99.8833 | 0/4 67.2 85.8 85.8 | 1/261 51.3 95.0 105.6 | 5/392 26.2 52.6 64.7 | 0/6 76.1 134.0 134.0 | failed limit |
| | new | 0.1 | 8.2 | 5038 2542 | 99.0110 | 2/4 47.4 102.7 102.7 | 18/261 52.5 127.1 134.9 | 10/392 30.8 76.4 104.8 | 0/1 79.3 79.3 79.3 | failed limit |
| | new | 0.2 | 8.3 | 5308 2679 | 99.8632 | 1/4 70.4 80.1 80.1 | 0/261 42.6 69.9 77.8 | 0/392 25.2 48.6 53.5 | 0/0 | failed limit |
| | new | 0.0 | 7.4 | 5067 2564 | 99.9864 | 0/4 72.2 82.1 82.1 | 0/261 38.0 74.1 81.1 | 0/392 24.9 49.4 54.5 | 0/0 | failed limit |
| `many-nodes`, 5 s | old | 4.7 | 30.8 | 6738 2929 | 70.5162 | 3/3 | 110/136 44.4 1001.3 1001.3 | 188/225 318.8 1598.3 1598.3 | 20/116 3270.2 7871.8 7871.8 | failed limit muted unasked |
| | old | 3.5 | 30.2 | 6596 2788 | 96.6412 | 3/3 | 14/136 68.7 194.7 197.0 | 23/225 38.2 161.6 170.6 | 6/40 217.1 688.6 688.6 | failed limit |
| | old | 11.5 | 30.0 | 6647 2841 | 97.6873 | 1/3 160.0 224.3 224.3 | 12/136 103.7 282.3 312.2 | 22/225 56.6 364.1 416.8 | 2/35 411.8 983.8 983.8 | failed limit |
| | new | 1.9 | 27.2 | 9434 3762 | 99.9683 | 0/3 139.8 195.4 195.4 | 9/136 60.0 142.6 166.0 | 12/225 42.9 90.7 185.4 | 0/21 131.8 172.8 172.8 | failed limit |
| | new | 41.0 | 30.9 | 9672 3950 | 79.9730 | 3/3 | 41/136 879.2 2597.5 2597.5 | 49/225 780.2 2197.9 2412.9 | 13/76 1406.2 2744.3 2744.3 | failed limit |
| | new | 5.1 | 26.1 | 9088 3556 | 99.9959 | 0/3 118.2 173.3 173.3 | 1/136 53.5 119.4 120.7 | 1/225 35.4 75.1 163.2 | 0/2 78.9 108.7 108.7 | failed limit |
| `small-national`, 6 s | new | 0.6 | 24.6 | 6729 4620 | 67.4091 | 4/5 35.5 35.5 35.5 | 0/1 43.9 43.9 43.9 | 65/100 35.5 82.1 82.1 | 4/38 2284.4 3557.6 3557.6 | failed limit muted |
| | new | 2.5 | 23.9 | 6875 4765 | 37.9933 | 5/5 | 0/1 36.7 36.7 36.7 | 69/100 67.8 277.5 277.5 | 3/30 1878.7 3248.3 3248.3 | failed limit muted unfounded_refusal |
| | new | 0.5 | 19.5 | 6806 4697 | 93.7244 | 0/5 114.3 172.8 172.8 | 0/1 47.1 47.1 47.1 | 5/100 43.7 381.7 381.7 | 0/5 161.2 781.3 781.3 | failed limit |

The `unfounded_refusal` was not traced, and that run's logs were not kept. Nor were the frames lost with a killed leader traced, or why the fixed build's summed peaks are higher.

## Losing the leader

Five runs each of 0.6.0 and 2e75c023, in turn on a 32-core Zen 3 machine. The columns are as above, but count the unclean frames, of 8.1 million.

| Drill | Build | Withheld, s | Cores | MiB | Unclean | Big salvos | Small salvos | Singles | Rescheduled | The judge |
|---|---|---|---|---|---|---|---|---|---|---|
| `leader-killed` | old | 0.7 | 12.38 | 2648 1411 | 281 | 1/6 91.2 97.1 97.1 | 1/1008 31.1 51.5 88.6 | 1/1499 23.0 51.6 81.2 | 0/3 115.1 136.6 136.6 | failed lost_frames |
| | old | 0.5 | 12.64 | 2654 1419 | 1203 | 2/6 89.2 89.5 89.5 | 4/1008 32.0 53.8 103.6 | 8/1501 23.9 47.6 73.4 | 1/14 97.6 164.0 164.0 | failed lost_frames |
| | old | 0.5 | 12.50 | 2663 1425 | 687 | 4/6 90.6 96.3 96.3 | 0/1008 31.7 55.2 95.6 | 13/1499 23.1 48.1 75.6 | 0/16 89.5 156.6 156.6 | failed lost_frames |
| | old | 4.8 | 14.91 | 2725 1484 | 2523 | 3/6 95.3 109.3 109.3 | 21/1008 36.1 230.5 265.9 | 52/1500 26.4 153.9 224.8 | 1/76 222.2 320.1 320.1 | failed lost_frames |
| | old | 0.2 | 12.33 | 2656 1418 | 8 | 1/6 88.3 88.6 88.6 | 0/1008 31.1 50.7 87.6 | 5/1501 23.0 46.7 75.3 | 0/6 76.0 127.9 127.9 | failed lost_frames |
| | 2e75c023 | 0.3 | 8.69 | 4754 1993 | 0 | 0/6 83.1 89.2 89.2 | 0/1008 28.4 68.1 193.4 | 0/1500 21.6 45.7 191.3 | 0/0 | passed |
| | 2e75c023 | 0.3 | 9.04 | 4679 1945 | 0 | 0/6 80.5 94.8 94.8 | 0/1008 28.4 59.4 110.2 | 0/1501 22.4 53.8 103.0 | 0/0 | passed |
| | 2e75c023 | 0.6 | 9.33 | 4657 1930 | 0 | 0/6 81.5 87.2 87.2 | 1/1008 28.4 60.4 150.9 | 1/1500 22.2 51.1 149.7 | 0/2 59.7 75.0 75.0 | passed |
| | 2e75c023 | 0.4 | 9.54 | 4650 1924 | 6 | 0/6 81.3 115.6 115.6 | 0/1008 29.1 60.2 185.7 | 0/1499 23.1 54.5 172.9 | 0/0 | failed lost_frames |
| | 2e75c023 | 0.3 | 9.20 | 4688 1934 | 5 | 0/6 81.8 96.1 96.1 | 0/1008 28.4 61.2 225.6 | 0/1500 22.5 56.5 224.3 | 0/0 | failed lost_frames |
| `leader-frozen` | old | 0.5 | 12.37 | 2693 1459 | 462 | 2/6 241.6 260.2 260.2 | 4/1008 31.4 238.8 267.7 | 5/1501 22.9 229.3 239.9 | 1/11 140.4 233.9 233.9 | failed lost_frames |
| | old | 0.4 | 11.99 | 2690 1453 | 1431 | 1/6 129.6 255.4 255.4 | 0/1008 32.6 238.8 261.2 | 6/1500 22.7 234.2 259.5 | 0/7 109.9 314.9 314.9 | failed lost_frames |
| | old | 1.1 | 12.96 | 2687 1451 | 257 | 0/6 136.8 256.5 256.5 | 2/1008 34.1 235.0 244.1 | 3/1500 24.2 229.6 241.1 | 0/5 135.2 140.2 140.2 | failed lost_frames split_salvo |
| | old | 2.2 | 14.17 | 2692 1453 | 1754 | 2/6 129.4 244.0 244.0 | 7/1008 36.9 236.9 250.5 | 34/1500 26.3 234.4 245.9 | 1/42 125.6 230.1 230.1 | failed lost_frames |
| | old | 0.4 | 12.78 | 2683 1448 | 1215 | 1/6 247.7 269.4 269.4 | 0/1008 33.9 236.7 255.2 | 4/1501 23.4 228.8 237.6 | 0/5 87.3 180.5 180.5 | failed lost_frames |
| | 2e75c023 | 0.4 | 8.77 | 4837 2089 | 0 | 0/6 169.8 250.0 250.0 | 0/1008 28.6 232.3 249.0 | 3/1501 21.8 227.1 234.8 | 0/3 72.7 74.0 74.0 | passed |
| | 2e75c023 | 0.4 | 8.69 | 4770 2033 | 0 | 1/6 171.1 177.1 177.1 | 0/1008 28.7 235.3 240.4 | 0/1499 22.0 230.1 235.5 | 0/1 296.8 296.8 296.8 | passed |
| | 2e75c023 | 0.2 | 7.98 | 4760 2010 | 0 | 0/6 157.5 243.3 243.3 | 0/1008 27.8 234.8 248.2 | 0/1501 21.9 227.8 242.5 | 0/0 | passed |
| | 2e75c023 | 0.3 | 9.12 | 4758 2003 | 0 | 0/6 197.5 198.2 198.2 | 1/1008 29.1 234.6 241.4 | 0/1498 22.8 229.7 236.8 | 0/1 79.6 79.6 79.6 | passed |
| | 2e75c023 | 0.2 | 9.10 | 4749 2006 | 0 | 0/6 248.7 250.4 250.4 | 0/1008 28.8 235.0 248.2 | 2/1501 22.1 230.6 249.4 | 0/2 73.0 73.1 73.1 | passed |

The slowest takes miss their targets: 226 ms against 160 with the leader killed, and 297 against 280 with it frozen. The first was 129 on ed41efba, in three runs. Neither that rise nor the 11 late frames were traced.

## Big pictures

`bench/flows.py --seconds 2`, in the same turns. Figures are the plant's cores, and every frame was clean unless it says otherwise.
Over the four loads the host withheld 0.6, 0.2 and 0.4 s from the old build, and 0.2, 1.8 and 0.1 s from the new.

| Flows × Mbit/s | Old | Its router | New | Its router |
|---|---|---|---|---|
| 16 × 207 | 1.8; 1.7; 1.7 | 0.76; 0.70; 0.72 | 0.6; 0.6; 0.6 | 0.22; 0.24; 0.22 |
| 80 × 207 | 6.7; 6.6; 6.5 | 2.47; 2.54; 2.52 | 3.3; 3.3; 3.2 | 1.12; 1.14; 1.12 |
| 320 × 50 | two did not end in 22 s; 2.8, and 29% of frames lost | 0.91 | 4.4; 4.3; 4.2 | 1.47; 1.45; 1.41 |
| 192 × 207 | 17.9; 17.1; 16.8 | 7.11; 6.95; 6.74 | 10.9; 11.4; 10.6 | 3.90; 4.21; 3.87 |

## Beside the baseline

`match-day` for 30 s, with the baseline (10c16d8) and 7db9184f in turn on a 32-core Zen 3 machine. Each build ran under its own judge. The columns are as above.

| Build | Withheld, s | Cores | MiB | Clean, % | Big salvos | Small salvos | Singles | Rescheduled | Salvos split |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 1.6 | 15.6 | 4909 3297 | 97.9995 | 6/15 51.0 58.5 58.5 | 67/979 27.6 51.1 55.1 | 52/1448 23.3 37.9 51.2 | 18/121 241 780 1282 | 71 |
| baseline | 4.8 | 17.1 | 4960 3341 | 87.1093 | 8/15 47.4 60.5 60.5 | 173/979 27.4 51.5 55.5 | 190/1448 23.0 40.2 88.3 | 13/206 317 1256 2668 | 167 |
| baseline | 0.6 | 15.8 | 4801 3184 | 95.8598 | 3/15 53.8 72.1 72.1 | 130/979 27.0 52.6 60.0 | 116/1448 23.3 42.7 60.3 | 22/225 150 1025 1071 | 131 |
| 7db9184f | 0.4 | 7.3 | 4645 2032 | 100 | 0/15 40.3 53.4 53.4 | 0/979 27.3 46.8 51.4 | 0/1448 20.8 33.8 47.2 | 0/0 | 0 |
| 7db9184f | 0.6 | 8.0 | 4553 1979 | 100 | 0/15 45.6 53.0 53.0 | 0/979 27.4 45.6 49.9 | 0/1448 20.7 37.3 48.0 | 0/0 | 0 |
| 7db9184f | 0.9 | 7.5 | 4532 1964 | 100 | 0/15 45.2 50.5 50.5 | 0/979 27.3 47.5 50.3 | 0/1448 20.4 36.8 45.5 | 0/0 | 0 |

At the median the plant uses 0.47 of the baseline's cores.

## Beside other relays

Three runs of `bench/peers.py --seconds 1.5 --relays fabric gst base` on 902dfda2, in turn with the fabric of 0.6.0, on a 32-core Zen 3 machine.
The host withheld 1.2, 3.5 and 1.2 s from them, and 0.8, 2.5 and 0.4 s from those of 0.6.0.
Figures are thousands of right packets for each second of CPU. In brackets is the percentage delivered, where any run was under 99.8.

| Streams | Bytes | GStreamer 1.22 | A call a packet | 0.6.0 | 902dfda2 | Over the better peer, median | Routers alone: 0.6.0 | 902dfda2 |
|---|---|---|---|---|---|---|---|---|
| 1 to 1,000 | 108 | 255, 232, 271 (25, 23, 27) | 206, 160, 200 (23, 18, 23) | 557, 543, 553 | 562, 536, 594 | 2.2 | 105, 109, 102 | 149, 159, 180 |
| | 1,164 | 245, 224, 238 (24, 22, 23) | 201, 190, 199 (21, 20, 21) | 474, 435, 460 | 455, 440, 452 | 1.9 | 146, 127, 132 | 177, 161, 192 |
| 100 to 100 | 108 | 33, 33, 35 | 155, 127, 131 | 171, 215, 183 | 187, 178, 187 | 1.4 | 2820, 2870, 3030 | 3450, 4000, 3850 |
| | 1,164 | 34, 31, 33 | 126, 127, 133 | 126, 122, 123 | 139, 145, 144 | 1.1 | 1280, 1140, 1170 | 1720, 2150, 2040 |
| 2,400 to 9,000 | 396 | 126, 124, 132 (89, 87, 93) | 72, 76, 74 (6, 6, 6) | 179, 171, 177 (100, 99, 100) | 175, 172, 186 | 1.4 | 1860, 1830, 1820 | 2470, 2610, 2830 |
| | 1,164 | 119, 118, 120 (84, 83, 85) | 57, 63, 62 (4, 5, 5) | 67, 66, 100 (42, 41, 65) | 120, 101, 108 (75, 64, 68) | 0.9 | 977, 948, 975 | 1340, 1530, 1400 |

The routers gained, but the nodes are most of the cost, so the whole moved little. **In the last row the fabric delivers less than GStreamer**, and sends most of the rest as silence.
The fabric adds 62 to 70 ms at the median. A peer that keeps up adds under 2.

## NMOS

`bench/nmos_peers.py registry` and `bulk` ran in the same turns, with under 0.1 s withheld. nmos-cpp was not run; [its last figures](nmos-registry.md#speed-in-020) are from another host.

| | 902dfda2 |
|---|---|
| registering 16,296 resources, s | 1.36; 1.38; 1.38 |
| heartbeats a second | 21,536; 24,068; 22,826 |
| median query by id, ms | 0.67; 0.79; 0.65 |
| by label | 0.93; 0.96; 0.91 |
| by device | 0.96; 0.94; 0.93 |
| by RQL range | 1.90; 1.95; 1.23 |
| by RQL negation | 2.21; 1.19; 1.16 |
| of all receivers | 3.75; 5.47; 3.71 |
| queries a second, beside 600 updates a second | 2,823; 2,569; 3,096 |
| median IS-05 bulk of 500, ms | 57.3; 59.1; 68.1 |
| median single PATCH, ms | 14.9; 17.4; 11.3 |

## Why calm takes were slower

In [short runs](pipes.md) the median single took 24 ms, against 21. We suspected `WriteAhead`, the forecast from the end of the leader's work, and the flood margin. A small plant did not show it.
So a probe recorded each term of the leader's forecast at full size. The nodes wrote 8 ms ahead throughout, and the entry's forecast stayed at 6.9 ms. Only the margins were high, and mainly at first.

`Stalls` counted the long turns of a process's start, and remembers for 4 s. It now leaves out the first 2 s, as `StrainGauge` does.
These are three pairs of 5 s runs of `match-day` on another host, with only that changed. What made a start stall more than in 0.6.0 was not found.

| The first 2 s | Withheld, s | Entry's margin in the first third; the rest | Singles: median | p99 | Slowest big salvo |
|---|---|---|---|---|---|
| counted | 3.0, 0.9, 0.5 | 22.6, 14.1, 16.2; 5.3, 3.8, 2.7 | 28.8, 26.5, 24.9 | 50.9, 41.8, 45.5 | 84.6, 59.1, 59.3 |
| **left out** | 3.8, 0.4, 0.6 | 3.8, 3.0, 2.6; 3.1, 3.0, 2.7 | 22.1, 20.6, 21.8 | 31.2, 30.7, 30.7 | 51.4, 54.3, 50.9 |

## Pinning `many-nodes`

The guess was that it lets go of its CPUs for good. Each row is one run of 5 s on that other host.

| | Processes pinned, at three looks | Withheld, s | Cores | Clean, % | Singles failed, of 225 |
|---|---|---|---|---|---|
| as it is | none | about 100 | 28 | it did not end in time | |
| always pinned, to 28 CPUs | all | 6.8 | 20.2 | 99.25 | 46 |
| the same, in groups of four CPUs | all | 24.9 | 23.9 | 99.56 | 74 |

So the guess held, though only a starved run was looked at. Pinning saves about a quarter of the 26 to 27 cores above, but fails many more takes, so it was not kept.
The entries were 20 ms later, perhaps since the replicas, the judge and every control thread then share four CPUs. More spare CPUs were not tried.

A first attempt at both probes gave nothing: its host withheld about 11 of the 32 CPUs, and no drill of either release ended in time.

## Rough networks, drill by drill

Each row pools five runs of `fabric-lab drill NAME --simulate`, with seeds 820001 to 820005. Times leave out the takes that failed. No salvo split, and no promise was broken.

| Drill | Big salvos failed | Their median; p99, ms | Singles of a source that is in the room: median; p99, ms |
|---|---|---|---|
| `slow-room`: one room is 30 ms further than stated | 0 of 518 | 126; 200 | 31; 151 |
| `slow-venues`: all are 100 ms further | 2 of 519 | 249; 309 | 20; 227 |
| `lossy-planes`: long links lose 5% | 0 of 520 | 49; 63 | 22; 35 |
| `lossy-long-link`: the only plane loses 1%, 40 ms away | 0 of 515 | 81; 112 | 20; 97 |
| `stalling-nodes`: nodes stop for 20 to 200 ms | 6 of 520 | 48; 190 | 22; 57 |

Under `slow-venues`, nine in ten of those singles take under 30 ms. The slow ones [wait for a salvo](../docs/salvos.md#ids-and-outcomes) that has the same destination.
Two-clock audio was muted for 0.08% of frames there, and for 63 frames of `lossy-planes`. Under `stalling-nodes`, 0.77% of frames were late or skipped.
