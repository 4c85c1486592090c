# A new model's line was taken as closed, though SCADA had it open

Found by a model testing the connectors. points.csv listed a line before the model had it. After the activation, the line stood as the model had it until the next scan, up to 10 minutes later.

The gateway drops reports of unknown points, and `meridian scada` never sent them again. The answer now names the model that the request was read by. When that changes, the command reports every point again, and while some are unknown it asks every second. Resending only the unknown rows wouldn't do, as an answer lists just 20 of them.

The line still has the model's position for a second or two after the activation. The cost is one request a second while points are unknown, and one scan for each new model.

`test_a_line_that_a_new_model_adds_gets_the_position_that_scada_gave_before` fails without the fix.
