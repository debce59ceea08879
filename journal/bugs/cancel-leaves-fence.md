# `deploy --cancel` did not stop a delayed first deployment

Found by a model's reading of the code. In a cluster without any deployment the command sent no request, so the fence of a delayed `PUT` stayed valid, and that
ran afterwards. It now always sends its `DELETE`, whose refusal ends the fence too. Test: `cancellation_ends_the_fence_of_a_delayed_first_deployment`. No cost.
