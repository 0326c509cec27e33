# A label on a message hid its images from the bound on a call's cost

State: fixed
Found by: the review of the gateway
Cost: None.

A message with 50 images and `"type": "image"` got a bound of 8,541 tokens, and over 250,000 without that label.

The bound counted anything with the `type` of an image as one image, while servers go by a message's `role` and `content`. The gateway now refuses such a message, unpaid.

The test is `test_a_label_on_a_message_does_not_hide_its_images` in `tests/attacks/gateway`.
