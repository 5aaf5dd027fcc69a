# Serves the requests of godot_bridge.c, one per iteration of Godot's main loop. With --fixed-fps 60, each advances the
# particles by one tick, and with --disable-render-loop, only this script draws.
extends Node

const Plaza := preload("res://plaza.gd")
const REQUEST_RESET := 3
const RADIANS_PER_ANGLE_UNIT := TAU / 65536
const ENTITY_SIZE := 64
# The lifetime of a particle.
const WARMUP_TICK_COUNT := 60

var _connection := StreamPeerTCP.new()
var _plaza: Plaza
var _frame_view: Viewport
var _mask_view: Viewport


func _ready() -> void:
	randomize()
	var settings := OS.get_environment("GODOT_BRIDGE").split(" ")
	var size := Vector2(int(settings[2]), int(settings[3]))
	_plaza = Plaza.new()
	add_child(_plaza)
	_frame_view = _add_view(size, Plaza.SOLID_LAYER | Plaza.PARTICLE_LAYER)
	_frame_view.get_camera().environment = Plaza.create_environment()
	_mask_view = _add_view(size, Plaza.PARTICLE_LAYER)
	_mask_view.transparent_bg = true

	set_process(false)
	for _index in WARMUP_TICK_COUNT:
		yield(get_tree(), "idle_frame")
	# Godot compiles each shader at its first use, which must precede the first session.
	_plaza.show_entities(Vector2.ZERO, [[1, Vector2(-1, 5), 0], [2, Vector2(1, 5), Plaza.LANTERN_KIND]])
	var _images := _draw_views([_frame_view, _mask_view])
	_connection.connect_to_host("127.0.0.1", int(settings[0]))
	while _connection.get_status() == StreamPeerTCP.STATUS_CONNECTING:
		OS.delay_msec(1)
	_connection.set_no_delay(true)
	_connection.put_64(int(settings[1]))
	set_process(true)


func _process(_delta: float) -> void:
	var message := _receive_bytes(7 * 4)
	var type := message.get_u32()
	if _connection.get_status() != StreamPeerTCP.STATUS_CONNECTED:
		get_tree().quit()
	elif type == REQUEST_RESET:
		_plaza.show_entities(Vector2.ZERO, [])
		_connection.put_u8(0)
	else:
		_render_frame(message)


func _render_frame(message: StreamPeerBuffer) -> void:
	var views := [_frame_view, _mask_view] if message.get_u32() != 0 else [_frame_view]
	var entities := _receive_entities(1 + message.get_u32())
	var yaw := message.get_32() * RADIANS_PER_ANGLE_UNIT
	var pitch := message.get_32() * RADIANS_PER_ANGLE_UNIT
	var roll := message.get_32() * RADIANS_PER_ANGLE_UNIT
	var field_of_view := rad2deg(message.get_32() * RADIANS_PER_ANGLE_UNIT)
	var avatar: Array = entities.pop_front()
	_plaza.show_entities(avatar[1], entities)
	for view in views:
		var camera: Camera = view.get_camera()
		camera.fov = clamp(field_of_view, 1, 179)
		camera.rotation = Vector3(pitch, -yaw, -roll)
		camera.force_update_transform()
	for image in _draw_views(views):
		_connection.put_data(image.get_data())


# Returns [id, position in meters east and north, kind] for each entity.
func _receive_entities(count: int) -> Array:
	var data := _receive_bytes(count * ENTITY_SIZE)
	var entities := []
	for index in count:
		data.seek(index * ENTITY_SIZE)
		var id := data.get_64()
		var east_cm := data.get_32()
		var north_cm := data.get_32()
		var _velocity := data.get_32()
		entities.append([id, Vector2(east_cm, north_cm) / 100, data.get_u32()])
	return entities


# Blocks until the bytes have arrived or the connection has ended.
func _receive_bytes(size: int) -> StreamPeerBuffer:
	var buffer := StreamPeerBuffer.new()
	buffer.data_array = _connection.get_data(size)[1]
	return buffer


# Returns the RGBA image of each view.
func _draw_views(views: Array) -> Array:
	for view in views:
		view.render_target_update_mode = Viewport.UPDATE_ONCE
	VisualServer.force_draw(false)
	var images := []
	for view in views:
		var image: Image = view.get_texture().get_data()
		image.convert(Image.FORMAT_RGBA8)
		images.append(image)
	return images


func _add_view(size: Vector2, layers: int) -> Viewport:
	var view := Viewport.new()
	view.size = size
	view.render_target_v_flip = true
	view.render_target_update_mode = Viewport.UPDATE_DISABLED
	var camera := Camera.new()
	camera.cull_mask = layers
	camera.keep_aspect = Camera.KEEP_WIDTH
	camera.translation.y = Plaza.EYE_HEIGHT_M
	view.add_child(camera)
	add_child(view)
	camera.make_current()
	return view
