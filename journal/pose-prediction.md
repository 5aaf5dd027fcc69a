# Pose prediction

## Problem

A frame was rendered with the latest pose, so the view error grew with the pose age: 3° at p99 on the reference link, and
14° with the 110 ms of lead that bridging a blackout may add. The guards are 1° and 4°.

## Options

View error in degrees at p99, offline: 40 runs of 30 s, each with a new predictor, sampled at 60 Hz. The recorded head is
120 s of one viewer of 360° video (Corbillon, De Simone, Simon and Frossard, MMSys 2018).

| Pose age in ms | 36 | 55 | 75 | 115 | 140 | 165 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Synthetic, none | 3.0 | 4.7 | 6.3 | 9.7 | 11.8 | 13.9 | 16.8 |
| Synthetic, velocity over 17 ms | 0.3 | 0.6 | 1.1 | 2.2 | 3.2 | 4.3 | 6.0 |
| Synthetic, velocity over 50 ms | 0.5 | 0.9 | 1.4 | 2.8 | 3.8 | 4.9 | 6.7 |
| Synthetic, velocity that decays in 150 ms | 0.4 | 0.9 | 1.5 | 3.2 | 4.5 | 6.0 | 8.2 |
| Synthetic, acceleration | 0.2 | 0.4 | 0.7 | 1.7 | 2.5 | 3.5 | 5.2 |
| Synthetic, **fitted** | 0.2 | 0.5 | 0.8 | 1.7 | 2.4 | 3.3 | 4.9 |
| Recorded, none | 6.0 | 9.1 | 12.2 | 18.5 | 22.4 | 26.4 | 31.9 |
| Recorded, velocity over 17 ms | 2.9 | 5.1 | 7.6 | 12.7 | 15.7 | 18.7 | 23.4 |
| Recorded, velocity over 50 ms | 3.6 | 5.9 | 8.4 | 13.2 | 16.0 | 19.1 | 23.1 |
| Recorded, velocity that decays in 150 ms | 2.8 | 4.7 | 6.9 | 10.6 | 12.8 | 15.4 | 19.4 |
| Recorded, acceleration | 4.6 | 8.9 | 14.7 | 28.9 | 40.2 | 53.3 | 73.3 |
| Recorded, **fitted** | 2.7 | 4.5 | 6.6 | 10.2 | 12.3 | 14.5 | 17.6 |

With worse samples, at a pose age of 55 and 165 ms:

| Samples | Head | None | Velocity over 17 ms | Acceleration | Fitted |
| --- | --- | --- | --- | --- | --- |
| 4 to 40 ms apart | synthetic | 4.7, 13.9 | 0.7, 4.5 | 0.4, 3.4 | 0.5, 3.5 |
| 4 to 40 ms apart | recorded | 9.1, 26.4 | 5.4, 19.2 | 8.3, 48.5 | 4.9, 14.9 |
| 60 Hz, 0.1° of noise per axis | synthetic | 4.7, 13.9 | 1.9, 5.9 | 2.7, 14.6 | 1.2, 4.9 |
| 60 Hz, 0.1° of noise per axis | recorded | 9.1, 26.4 | 5.3, 19.1 | 9.1, 53.4 | 4.8, 14.9 |
| 500 Hz, the same noise | synthetic | 4.7, 13.9 | 1.7, 5.6 | 2.3, 11.9 | 1.2, 4.9 |
| 500 Hz, the same noise | recorded | 9.1, 26.4 | 5.3, 19.2 | 8.8, 53.4 | 4.8, 14.9 |
| 30 Hz, each passed twice | synthetic | 5.8, 14.6 | 5.8, 15.1 | 1.3, 3.7 | 0.6, 3.9 |
| 30 Hz, each passed twice | recorded | 11.0, 28.2 | 11.8, 34.0 | 9.1, 53.4 | 5.8, 15.8 |

## Choice

No fixed formula suits both heads. Only acceleration keeps the synthetic head under 4° at 165 ms, and on the recorded head
it is twice as bad as no prediction. The client therefore fits a linear predictor to the session's own motion: the mean
velocity over the next 34, 100 and 200 ms from those over the last 17, 34, 67 and 134 ms, by ridge regression that forgets
in 30 s. It is within 0.1° of the best formula on each head at 60 Hz, and no constant was tuned to either.

The first version trained on every second sample at 60 Hz. With each sample passed twice it saw only one phase, and erred by
34° at 165 ms. Training now runs on a 27 ms grid, and a pose that is repeated within 30 ms is not a new sample.

On the recorded head, prediction pays for 35 to 75 ms of pose age, and the rest needs reprojection. A view margin of 90°/s
covers its p99 error at each of these ages. The margin is off by default, since an application that does not reproject would
display the wider frame as a zoom.

Simulated rush hour with 200 players who set their pose once per refresh, at p99:

| Link | Pose age | Synthetic head | Recorded head |
| --- | --- | --- | --- |
| Reference | 36 ms | 0.2° | 3.1° |
| A stall of 110 ms every second | 152 ms | 2.2° | 13.4° |
