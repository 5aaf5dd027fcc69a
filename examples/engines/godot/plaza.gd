# The scene, with the avatar at its origin. Everything but the particles is a function of the entities alone.
extends Spatial

const SOLID_LAYER := 1
const PARTICLE_LAYER := 2
const EYE_HEIGHT_M := 1.7
const LANTERN_KIND := 1
const COLUMN_SPACING_M := 16.0
const EMITTER_COUNT := 6

var _ground := Spatial.new()
var _entity_instances := []
var _player_mesh := _set_color(CubeMesh.new(), Color(0.25, 0.5, 0.95), false)
var _lantern_mesh := _set_color(PrismMesh.new(), Color(1, 0.8, 0.3), true)


static func create_environment() -> Environment:
	var environment := Environment.new()
	environment.background_mode = Environment.BG_COLOR
	environment.background_color = Color(0.16, 0.2, 0.36)
	environment.ambient_light_color = Color(0.45, 0.45, 0.55)
	return environment


func _ready() -> void:
	var sun := DirectionalLight.new()
	sun.rotation_degrees = Vector3(-40, 30, 0)
	sun.light_energy = 0.6
	add_child(sun)
	_player_mesh.size = Vector3(0.6, 1.8, 0.6)
	_lantern_mesh.size = Vector3(0.8, 0.8, 0.8)
	_add_ground()
	for index in EMITTER_COUNT:
		_add_emitter(Vector3(0, 0.8, -6).rotated(Vector3.UP, index * TAU / EMITTER_COUNT))


# Each of entities is [id, position in meters east and north, kind].
func show_entities(avatar_position: Vector2, entities: Array) -> void:
	_ground.translation = Vector3(
		-fposmod(avatar_position.x, COLUMN_SPACING_M), 0, fposmod(avatar_position.y, COLUMN_SPACING_M))
	for instance in _ground.get_children():
		instance.force_update_transform()
	# Twins receive the entities in different orders, and the order decides between surfaces of equal depth.
	entities.sort_custom(self, "_has_lower_id")
	while _entity_instances.size() < entities.size():
		_entity_instances.append(_add_instance(self, null, Vector3.ZERO))
	for index in _entity_instances.size():
		var instance: MeshInstance = _entity_instances[index]
		instance.visible = index < entities.size()
		if instance.visible:
			var offset: Vector2 = entities[index][1] - avatar_position
			var is_lantern: bool = entities[index][2] == LANTERN_KIND
			instance.mesh = _lantern_mesh if is_lantern else _player_mesh
			instance.translation = Vector3(offset.x, 2.8 if is_lantern else 0.9, -offset.y)
			instance.force_update_transform()


func _has_lower_id(first: Array, second: Array) -> bool:
	return first[0] < second[0]


func _add_ground() -> void:
	add_child(_ground)
	var lawn := _set_color(PlaneMesh.new(), Color(0.2, 0.36, 0.22), true)
	lawn.size = Vector2(200, 200)
	_add_instance(_ground, lawn, Vector3.ZERO)
	var column := _set_color(CubeMesh.new(), Color(0.8, 0.72, 0.62), false)
	column.size = Vector3(1.2, 6, 1.2)
	for east_index in range(-2, 3):
		for north_index in range(-2, 3):
			var position := Vector2(east_index + 0.5, north_index + 0.5) * COLUMN_SPACING_M
			_add_instance(_ground, column, Vector3(position.x, 3, -position.y))


# Godot's stock particles, whose random numbers differ between twins.
func _add_emitter(position: Vector3) -> void:
	var particles := CPUParticles.new()
	particles.mesh = _set_color(CubeMesh.new(), Color(1, 0.55, 0.2), true)
	particles.mesh.size = Vector3(0.1, 0.1, 0.1)
	particles.amount = 16
	particles.direction = Vector3.UP
	particles.spread = 20
	particles.initial_velocity = 6
	particles.initial_velocity_random = 0.3
	particles.layers = PARTICLE_LAYER
	particles.translation = position
	add_child(particles)


func _add_instance(parent: Spatial, mesh: Mesh, position: Vector3) -> MeshInstance:
	var instance := MeshInstance.new()
	instance.mesh = mesh
	instance.translation = position
	parent.add_child(instance)
	return instance


static func _set_color(mesh: PrimitiveMesh, color: Color, is_unshaded: bool) -> PrimitiveMesh:
	var material := SpatialMaterial.new()
	material.albedo_color = color
	material.flags_unshaded = is_unshaded
	mesh.material = material
	return mesh
